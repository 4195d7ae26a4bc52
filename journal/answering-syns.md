# Answering every SYN under overload

## Problem

At twice the capacity, `overload-gateways` had connects of 36 to 84 s, and simulated links with 5 s queues completed 21% of their capacity. [query-window](query-window.md) has the earlier rules.

The real runs here shared their 32-core VM with other jobs, at a load average of 30 to 40. A worker sent 105,000 to 155,000 datagrams a second, changing from second to second, so the load was two to three times its capacity.
Only runs that alternate compare, and single runs show no more than a direction.

## Sockets

Temporary counters showed, for each second at the survivor:

| second after the kill | SYNs read | SYNs dropped unread | connections | probes and list requests answered | dropped |
|---|---|---|---|---|---|
| 2 | 83,000 | 42,000 | 17,700 | 13,800 | 116,000 |
| 8 | 61,000 | 182,000 | 12,500 | 10,900 | 238,000 |
| 15 | 61,000 | 328,000 | 13,500 | 11,400 | 477,000 |

1. **The worker answered fewer SYNs than the 90,000 new ones.** With unread input it admitted one in five, whatever remained. A dropped SYN returns, so the waiting openers grew for as long as the load lasted. No backoff can fix that.
2. A device with one seed probed it beside its first SYN. The replies were a tenth of the worker's sends, and the flood hid the probes of established flows.
3. A SYN had as many quick resends as its host lists gateways: one or two here.

**A refusal cannot be made cheaper on sockets.** In a profile the kernel had 81% of the worker, and `sendmmsg` 66%, spread over the whole path. A refusal is one send, and a connection about 4.2. Answering twice the capacity leaves
(4.2 − 2) / (4.2 − 1) = **69% of it.** The target of 85% needs [XDP](xdp.md), or openers that give up without an answer, which would also fail connects in any short outage. That was not built.

Each row is one run of the scenario, cut to 12 or 19 s of overload. Rows are cumulative down to the last three, which are alternatives. From the fourth on they include the slow growth of the next section.

| change | connections a second | connect p99; max, s |
|---|---|---|
| before (three runs) | 13,600; 14,200; 14,900 | 11 to 21; 25 to 36 |
| admit one in nine while SYNs are unread (two runs) | 10,500; 9,700 | 9 to 13; 25 |
| read one batch of probes a turn (two runs) | 13,000; 15,000 | 1.4 to 2.3; 15 to 20 |
| probe after the handshake | 9,400 | 9.4; 15 |
| **eleven quick resends** (two runs) | 24,600; 18,600 | 0.9; 2.5 to 3.3 |
| a refused SYN earns no credit at all | 21,500 | 0.7; 3.9 |
| a host with one seed fetches as late as others, without the quick resends | 11,200 | 0.8; 7.2 |
| a turn empties the socket for SYNs, without the quick resends or one in nine (two runs) | 14,700; 7,100 | 1.0 to 6.3; 8 to 22 |

- Without any credit, a flood that the worker cannot refuse in time would leave no connections. One in nine keeps a share.
- The late fetch loses a flow whose only seed dies in its first half second. Probing after the handshake widens that window by just one round trip.
- Emptying the socket gave the best single run, 1.6 s together with a cap of 500 ms on the backoff. But it lengthens the turns of established flows, and the model behind routers collapsed: stalls of 11 to 71 s, and connects that timed out.
- Removing a SYN's extra credit outside the shedding too would delete code, but failed two tests of gateways that never shed: 16,466 connections where 25,000 are required.

### The result

Old and new alternated, with the scenario cut to 10 s of overload. On the loaded VM, 60,000 a second was about twice the capacity, and the scenario's 90,000 about three times.

| offered | code | connections a second | slowest connect, s | connect p99, s | stall max, s |
|---|---|---|---|---|---|
| 60,000 | old | 21,800; 18,100; 16,700 | 8.0; 8.1; 9.6 | 0.6; 1.2; 1.1 | 0.6; 0.5; 0.5 |
| 60,000 | new | 23,200; 19,600; 18,000 | 3.8; 3.0; 1.5 | 1.1; 1.3; 0.5 | 0.6; 0.6; 1.1 ¹ |
| 90,000 | old | 14,900; 15,100; 17,900 | 26; 25; 24 | 11.8; 10.9; 5.9 | 1.1; 1.5; 0.9 ¹ |
| 90,000 | new | 13,300; 11,600 | 11; 19 | 1.1; 2.1 | 1.0; 1.5 |

¹ This run missed P4, as the last section describes.

**Beyond about three times the capacity the change is a loss.** The refusals alone then exceed the worker, so openers pile up anyway, and one in nine completes less than one in five. The one whole run of the new code at 90,000,
at a load average of about 40, completed 9,900 a second, with connects of up to 119 s (p99 57 s). It kept every promise, with a stall of 1.2 s. [On a quiet machine](#on-a-quiet-machine) that rate is twice the capacity.

Three more whole runs had only five cores for the endpoints, and their generator fell tens of seconds behind. The new code completed 18,700 and 17,700 a second and the old 20,100. Their stalls of 6.2, 8.5 and 1.9 s follow
the bursts' late arrival (6.2, 8.4 and 1.7 s); recoveries took at most 0.6 s.

`surge` ran alternately on 12 loaded cores, where even the old code misses P4. Its longest recoveries took 2.2, 2.5, 2.5 and 2.7 s with the old code, and 2.0, 2.9, 4.2 and 2.3 s with the new. A build began on the same cores during the run of 4.2 s. `storm` needs more cores, and was not run.

## Links

The guess had been that the shared window stays small. A trace of one gateway showed that it oscillates. It doubled from 1 to 64 within 250 ms, since a SYN's answer returns before the connection's other packets load the link.
The queue then reached 200 ms, endpoints resent and moved, and their traffic kept the queue for up to 8 s with no connection admitted.

| the shared window's largest growth in a round trip | completed in 43 s, of 215,000 | stall max, s |
|---|---|---|
| 2 (before) | 58,365 | 6.7 |
| while shedding: 1.25; 1.06; only the additive increase | 138,867; 147,230; 148,348 | 1.7 |
| **1.06 on answers to SYNs** | 139,442 | 1.7 |
| only the additive increase, and a target delay of 25 ms | 158,048 | 0.5 |

The chosen rule needs no knowledge of the shedding, and queries still double the window in a storm. Over 123 s it completes 68%, and 75% with a target of 25 ms. That target was not adopted:
a saturated real worker's turns take 10 to 18 ms, so it would count its own turns as a queue, and one real run cannot show that storms tolerate that.

## The model's other rows

A cell is the connections completed in 123 s, the longest stall and the slowest connect, in seconds.

| | endpoints steer | routers | a burst whose floor is 2.2 s | backend CPU |
|---|---|---|---|---|
| before | 85,823; 0.5; 13.0 | 92,726; 0.3; 18.6 | 75,512; 10.7; 46.5 | 119,139; 13.2; 7.8 |
| slow growth, and the later probe | 86,169; 0.4; 13.6 | 92,696; 0.3; 11.1 | 77,842; 10.4; 43.2 | 120,456; 6.1; 12.5 |
| slow growth, and one in nine | 90,070; 0.4; 3.3 | 92,978; 0.3; 10.4 | 80,407; 11.7; 35.7 | |
| all changes | 89,953; 0.5; 3.4 | 92,898; 0.3; 14.7 | 81,315; 10.7; 34.7 | 120,456; 6.1; 12.5 |

Behind routers the slowest connect ranged from 4 to 23 s over small variants, so its change is not significant.

## An announced wait that was too long

In one of five cut runs of the old code, and five of fourteen of the variants, one to seven short flows missed P4 by an acceptor's wait of 7 to 10 s that began 140 ms after the kill.
A trace showed `Queued` announcing 6 to 46 s in a storm of 1 to 2 s. `RateMeter` had measured 360 to 2,400 requests a second, probably because it counts only the longest class, which is served last.
A flow that then loses its answer waits a twelfth of `user_timeout`. In two of that trace's four runs, which shared their cores with a simulation, stalls reached 2.3 and 3.6 s.

`RateMeter` now counts the requests of every class but SYNs. The 72 simulated storms do not show the fault: their mean longest stall is 1.84 floors before and 1.86 after, and 10 and 11 miss a stall target.

## On a quiet machine

`6153c94` and `0ad05e9` alternated on a quiet 32-core VM, with the whole scenarios. The host was starved during the old code's last round (†), in which `surge` violated P4 for 11 flows. All other runs passed.

| scenario | measure | old | new |
|---|---|---|---|
| `overload-gateways` | connections a second | 23,318; 23,721; 21,205† | 22,293; 22,242; 23,420 |
| | slowest connect, s | 6.0; 9.0; 73.8† | 2.8; 5.4; 2.7 |
| | stall max, s | 0.97; 1.46; 0.61† | 0.69; 0.42; 0.76 |
| `surge` | recovery max, s | 1.55; 1.52; 2.09† | 1.53; 1.37; 1.78 |

So the slowest connect is answered in about half the time, and the goodput is no better: 52% of the 43,000 a second that the core can open.
