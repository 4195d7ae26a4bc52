# Where a storm waits

## Problem

A gateway that drops misses makes every endpoint guess when to resend. One that queries them all at once moves the queue to a holder or a link, where duplicates cost as much as first copies.
So the gateway holds every miss, tells its sender with `Queued`, and paces queries and SYNs by the delay of their answers. [failover](failover.md) has the endpoint half and the results.

## What each rule gained

Each row is one change, measured in the simulator's congestion model when it was made.

| rule | case | without | with |
|---|---|---|---|
| A query is repeated only on evidence of loss, and keeps its slot. Timeouts scale with the horizon. An answer frees all earlier slots of the shared window. | 13 of 40 dead | 36,000 flows lost | none |
| The delay that eight holders have in common is not charged to any of them. | busy links | 1,044 refusals | none |
| A SYN is refused for its own wait, not for the age of the backlog. | busy links | 33 refusals | none |
| A holder's smallest window is 2, not 4. | slow backends | longest stall 62 s | 23 s |

## Wrong guesses

- A target delay of 20 ms, with a baseline that followed the delay without limit, adopted its own queue as the baseline: stalls of 75 to 101 s. The target is 50 ms, and only a round in which all answers are late counts, so jitter does not.
- A large minimum for the shared window made overloaded gateways stall for 68 s.
- Pacing SYNs only after 1 s or 3 s of delay left 458 and 116 of the 1,044 refusals.

Rejected without a measurement: marker frames to measure each queue, a `Query` after each `Syn`, and a separate FIFO for held bytes.

## Refusing on arrival

A lasting overload first queued each SYN for 4 s. Openers resent and probed meanwhile, until the gateway did little else. `4f4234c` refused SYNs on arrival while their queue was 50 ms long, and `5f88dfd` as soon as one cannot start,
since even a short queue costs a placement, a heap entry and a timer. `ea1af41` keeps reading SYNs meanwhile. The measurements of those commits one by one were not kept. Together, with `capacity.toml` on one-core XDP gateways on VMs, one run each:

| commit | offered | established |
|---|---|---|
| `47b70b6`, 40 gateways | 1.4 to 1.8 million a second | 15 to 35% of the peak of 1.0 million |
| `882651b`, 5 gateways | 60,000 each | 32,100 to 32,900 each, which is their peak; slowest connect 479 ms |

Two other changes of that series have no run of their own. Parking queued packets in the arena (`700217b`) avoids 0.45 µs a flow, and `4b6b784` prefetches an endpoint's sockets.

## Why `surge` missed P4

`surge` took 4.0 s at `f126b17`, and 2.1 to 2.4 s after those commits. In a profile, sending was 68% of the workers' time, so the count of datagrams to devices decides it. Each flow needs two, at about 4.5 µs.
Routers hash the 80 backends unevenly, and the busier survivor gets two thirds of the pushes: 266,000 sends, or 1.2 s, beside 0.5 s of other work. **That roofline is 1.7 s.**

Temporary counters for every 200 ms showed the rest. A turn read up to 3,072 packets and sent up to 1,024 notices, but started only 256 requests. Once the devices' replies had waited 200 ms, turns took 12 ms,
and the worker sent 25,000 notices to devices while it started 4,000 recoveries. Serving a reply is cheaper than its notice, because its query and its packet are bundled.

Each row is one run of one binary with overridden constants, on a quiet 32-core VM. The flows opened in 7 s instead of 12. Each run draws another hash, so small differences are noise.

| order of the classes | inward misses a turn | other change | recovery max, ms | packets a flow |
|---|---|---|---|---|
| 3 to 1 for a small class (before) | 256 | | 2,378; 2,064 | 6.4; 6.1 |
| shortest first | 256 | | 3,240 | 6.7 |
| shortest first | 256 | notices to devices after 1 s | 1,741 | 5.6 |
| 3 to 1 | 1,024 | | 2,369 | 6.4 |
| **shortest first** | **1,024** | | **1,693** | 5.5 |
| inward first | 1,024 | 256 notices a turn | 1,957 | 6.0 |

Neither half gains alone. With 256 a turn the replies became the longest class, and then went last. Fewer notices drew more duplicates from backends. Shortest first also needs no weights.

## A storm during an overload

One of two one-core gateways on sockets dies under 90,000 connections a second, twice the survivor's capacity. **Established flows stalled for 28 s,** and 6,000 to 20,000 connections a second completed, in two runs.
The survivor got 100,000 probes and up to 50,000 list requests a second in the socket of established flows. A device with one seed fetches the list at once, and one whose SYN is dropped probes.

| change | result, one run each |
|---|---|
| a quarter of the SYNs a turn while established input is unread | that input stayed unread |
| also ignoring list requests while shedding | the same: so few SYNs were read that shedding never began |
| also ignoring probes | 270,000 probes a second, and still unread input |
| **a small socket for probes and list requests** | stall max 0.55 s, 28,000 connections a second, slowest connect 9.8 s |
| also admitting 256 SYNs a turn while shedding, in place of 64 | 0.67 s, 20,000, 15.9 s |

A refusal on sockets costs a receive and a send, about 6 µs against 23 for a connection. At twice the capacity that leaves (23 − 12) / (23 − 6) = **65% of it,** which is what remains.
Dropping the excess unread would be free, but then its openers wait and resend. With XDP a refusal is cheap enough.

Both `surge` and an overload behind routers had a connect of 10 s. `Queued` announced the 3.8 s until the refusal, the opener waited 2.5 times that, and the SYN-ACK had been dropped meanwhile. It now announces half.

## Simulated overload

The model's gateways carry 25 connections a second each, so no queue reaches the 8,192 SYNs that start the shedding, and it long measured only a gateway that queues and drops.
These runs offer twice the capacity for 28 s, and the dead gateway's flows send within 10 s. A cell is the connections completed a second, of a nominal 1,000 (5,000 for links), then the longest stall.

| | endpoints steer | routers | links, 50 ms queues | links, 5 s queues |
|---|---|---|---|---|
| at `773f787` ¹ | 571; 1.4 s | 184; 36 s | 1,540; 17 s ² | |
| SYN-ACKs may overdraw the credit | | 470; 35 s | | |
| shedding starts at the first SYN that times out | 463; 7.5 s | 150; 41 s | | 0; 54 s |
| shedding starts at 8 SYNs (32 for links), and SYNs are then read in every turn | 733; 0.5 s | 742; 29 s | 3,000; 16 s ² | 1,568; 3.1 s |
| also the socket for probes (43 s of load) | 734; 0.5 s | 780; 0.3 s | | |

¹ Over the whole load. The other rows count its last 10 s. ² The flows send within 200 ms.

- Behind routers, gateways spent their credit on new SYNs and dropped five of six SYN-ACKs. The overdraft is in. Never dropping one raised the longest stall at four slow gateways from 6 to 28 s, so it has a limit.
- Shedding that starts late only refuses resent SYNs, so that row is not in. With the scaled threshold and a burst of 200 ms, which is beyond the gateways' floor of 2.2 s, the model never recovered:
  openers' probes filled the socket of established flows, and 7,737 flows broke. That led to the real run above. With the socket for probes none broke, and the longest stall was 11.5 s.
- Without the pause after a slow backend's SYN, goodput was the same, and the longest stall 15.6 s against 9.9 in one case and equal in the other. It stays, since it also marks the backend as shedding.
- Without the shared delay, links with 5 s queues completed 2,566 in place of 1,446, and those with 50 ms queues 2,448 in place of 2,958.

## Slow backends, and a zone loss on one machine

With all 64 backends of `overload.toml` on one core beside two busy loops, and 80,000 connections a second for 12 s, 49,000 to 82,000 a second were established. No flow was lost, 259 missed P4, and the longest stall was 7.1 s (one run at `aadb502`).

`one-machine-zone-loss` seemed to hang in its checker at 470 s. But its load takes 320 s and its sweep 131 s, and the checker needs 1.1 s for every 420,000 flows. Given the time, one run at `882651b` took 494 s.
Its burst arrived over 14.9 s, because the generator ran 11 s late. The gateways took 30 µs a flow, or 4 s of all 32 cores.

## Runs at `1750912`

`surge`, alternating with `773f787`: recovery max 1,444, 1,798 and 1,723 ms, against 2,304, 2,826 and 2,180. Gateways took 13.0 to 16.5 µs a flow, against 18.7 to 23.1.
Earlier builds had stalled for 6.9 s (`feccd86`, the old rules) and 5.8 s (`e1e7c95`), with 14 to 15 packets a flow.

`overload-gateways` established 21,500, 21,200 and 21,800 connections a second after the kill, with stalls of up to 574, 795 and 733 ms, and connects of up to 36, 84 and 24 s. That is below the 28,000 of the short run above,
and alternates between about 18,000 and 28,000. It was not profiled. A likely cause is that every device has one seed left, and so adds a probe and a list fetch to its connection.

In the simulator, links with 5 s queues complete only 21%. Refusals and resent SYNs use the link, and the shared window probably stays small because its answers are late. That guess was wrong: see [answering-syns](answering-syns.md).
The older test of twice the gateways' capacity, which never sheds on arrival, completes 40,211 connections in 53 s, with a stall of 8.6 s and a connect of 71 s.

The gateway's mechanisms have 918 lines, of which 678 are code, and 15 constants. Only the weights of the classes could be removed.
