# One scheduler, and the extra packets of an overload

## Problem

Misses were queued and paced in three places, with three control laws: the worker's scheduler, a FIFO with a window of 256 to 4,096 for plain lookups, and [a FIFO of raw datagrams](miss-queue.md) with XDP.
The last was outside the simulator. A push to 300,000 idle devices missed P4 in every run, and was worse with XDP. A burst beyond capacity took three to four times its CPU time, and [nobody knew why](bugs/overload-delays-recoveries.md).

Runs marked *quiet* are on an idle 32-core EPYC VM. Those marked *busy* had 8 cores of a machine with a load of 30 to 100, so only their packet counts mean much. Each figure is one run, unless it says otherwise.

## Plain lookups

A plain miss is now a fifth class of the scheduler, in the queue of its first candidate. Its first query takes one slot of that candidate's window.

- **A candidate is not the holder.** A dead backend's queue has segments of other backends. So once a lookup has bypassed a silent candidate, queries to it take no slot, and its queue drains.
- **Anybody can send these segments,** so they rank with SYNs, behind agents' misses, and keep their own memory limit. Sharing the recoveries' quota would have let a flood take eight ninths of it.
- **A retransmission still renews its queued segment.** Without that, each segment that waits 2 s would be dropped, and its peer's next copy comes at 3 s.

In the simulator, 3,000 flows of a backend now recover within 50 ms beside 3,000 of one that answers 150 ms late. The change was not measured with Linux hosts, for which [a smaller window was faster](plain-peers.md#storms).

## XDP

| option | verdict |
|---|---|
| The scheduler moves a packet into the program's table, which then owns the recovery. | Not built. Timeouts, retries and notices would again exist twice. |
| **The worker keeps the recovery, and the program gets a copy of its first packet.** | Built. The program may lose a copy at any time, and the answer then reaches the worker. |

The worker's interface is two calls: the copies of a turn, and the sessions that the program has opened. The simulator has a model of the program behind them, so any seed can run with it.
Its first test passed without forwarding one copy, since backends bundle their answers unless the gateway asks them not to. It now counts the copies.

**The old queue was the cause of XDP's extra packets.** It dropped no duplicate, and sent no `Queued` before 900 ms. So backends resent each waiting push, and each copy reached the device and drew a reply.

| 150,000 pushes, two one-core survivors, busy | packets a flow | forwarded, of 450,000 needed | duplicates dropped |
|---|---|---|---|
| 0.3.1 | 6.7 | 942,000 | 1,000 |
| one scheduler | 4.7 | 602,000 | 38,000 |

### What it costs

**A burst of devices' requests on one core is slower than before.** The old queue took one copy of a miss, where the scheduler parses it, digests it and later gives it a recovery. The worker's share of the core rose from 15 to 40%.

| | longest recovery, ms | gateway µs a flow |
|---|---|---|
| 150,000 requests on one core, busy: 0.3.1 | 1,201 | 9.3 |
| one scheduler | 1,904; 2,541 | 12.9; 16.1 |
| with the two changes below | 1,499; 1,804 | 11.7; 12.6 |
| `storm-two-cores`, quiet, before those two changes | 1,787, against 1,388 to 1,637 in earlier runs of the old queue | 7.2, against 6.1 |

Two other busy runs of 0.3.1 took 321 and 592 ms, but their generator spread the burst over more than a second.

Duplicates took a ring's whole work budget, so the ring overflowed into the sockets, and they now count like queued misses. A turn with 512 misses also counts as leaving input unread, which leaves the core to the receive thread.
The two were not measured apart. The ring still overflows in the first 400 ms, so a cheaper way into the queue is the next step. No symbol of the worker exceeds 2% of the profile.

## Attached backups

An attached backup made its packet a hit, which bypassed admission, deduplication and `Queued`. The session now counts as idle until that packet has left the scheduler.
With 150,000 pushes the longest recovery is 1,063 ms at 3.9 packets a flow, against 930 ms and 3.8 without attachments (quiet). So pushes may keep their attachments.

## A burst beyond capacity

150,000 flows send within 200 ms to one survivor with one core, on sockets. Counters read every 250 ms showed that **the storm waited in the socket, and not in the scheduler**: 80 to 139 MB for 2.5 s.
A turn read about 1,500 outside datagrams. Once misses had waited 200 ms it also started 1,024, whose ACKs filled the socket again.

Each ACK waited for seconds, so its backend resent the response. That is a hit on the priority socket, costs a send to the device, and draws another ACK. For 1.2 s the worker recovered nothing at all.
The simulator's frames showed the same loop. Earlier attempts had looked for the cause in the endpoints' timers.

| change, each added to the previous (quiet) | longest recovery, ms | gateway µs a flow | forwarded, of 450,000 | notices |
|---|---|---|---|---|
| none | 3,631 | 27.0 | 786,000 in 4 s | 50,000 |
| one exchange for 64 frames while packets are unread | 2,766; 1,635¹ | 21.6; 14.0¹ | 455,000 | 144,000 |
| no notice for a device's duplicate meanwhile | 1,369 | 13.2 | 466,000 | 42,000 |
| one batch of probes a turn while misses are queued | 1,545 | 12.3 | 464,000 | 26,000 |

¹ With the last row's change. Four runs shared the machine, so differences of 20% are noise.

The first change ends the loop, but then each duplicate draws a notice, which costs twice as much as reading it. Never answering a device's duplicate was as fast (1,350 and 1,492 ms), but a longer storm needs the notice against probes.

**Roofline.** The cheapest run took 9.7 µs a flow, for two receives, one send and bundled frames. That is 1.45 s for the burst.

### When the limit applies

The simulator's burst needs 2.2 to 2.6 s of CPU time. Its other two cases are lasting overloads, with limits of 15 s and of 18,000 connections.

| rule | burst: longest stall, s | slow gateways: longest stall, s | connections |
|---|---|---|---|
| none | 9.0 | 8.0 | 18,037 |
| whenever packets are unread, one exchange for 4 frames | 9.4 | | |
| the same for 16 | 7.2 | | |
| the same for 64, and at least one a turn | 5.1 | 17.2 | 17,945 |
| only if a quarter of the turn's frames are misses | 6.1 | 14.7 | 17,707 |
| only after a run of input with over an eighth misses | 5.1 | 13.3 | 17,723 |

Delaying recoveries drains nothing if hits fill the socket, hence the condition. The product has the last rule, without the one exchange a turn, since a model's turn has only 8 to 40 frames.
Starting nothing at all gave 4.8 s, but then a flood could stop every recovery.

**Wrong guess.** The lost connections looked like noise, and three seeds showed that they were not. The overload had a real storm: all SYNs of its first seconds time out together, and their refusals blocked each gateway for a second.
A turn with unread input now answers at most 64 overdue SYNs. That lowered the case's longest stall from 1.6 to 0.5 s. A real worker needs only 5 ms for the former 1,024, so little of that gain is expected there.

Notices after 100 ms in place of 200 made the burst longer (5.4 and 5.6 s against 5.2).

## The push storm on sockets

Reading first gained little here (3,274 and 2,895 ms), since the sockets were nearly empty. Routers hash 90 backends unevenly, so two of four survivors each queued about 100,000 pushes.
**The responses of the steady traffic miss at those gateways too, and wait behind the pushes.** `Queued` goes to the backend, so the device resends about four times. Each resend is a hit elsewhere, and draws an ACK that joins the queue.
So those two queues did not shrink for 2.4 s, and 1.95 million packets were forwarded for 1.34 million needed. Without notices to devices it took 2,534 ms.

A gateway cannot tell a response from a push. Once inside endpoints choose their gateways, a response is a hit and the pushes spread evenly: 1,545 ms, 3.1 packets a flow and 1.36 million forwarded. With XDP it is 841 ms and 3.8 packets.

**Roofline.** Each survivor then forwards 170,000 packets a second throughout, with no duplicate. 75,000 pushes at 16.3 µs are 1.22 s, and the steady traffic takes 14% of the core, which makes 1.42 s. Most of that is the two sends to each device.

## Twice the capacity in new connections, with XDP

One core, quiet, with three seconds at each rate:

| offered, a second | 30,000 | 45,000 | 60,000 | 90,000 | 150,000 |
|---|---|---|---|---|---|
| established | 28,700 | 27,300 | 24,700 | 22,700 | 20,000 |

That is 86% at twice the capacity, against a target of 90%. No packet is wasted: each SYN is read once and answered once, and no connect took over 395 ms.
A connection costs 35 µs and a refusal 4 µs, and 90% needs 3.2. The profile is flat, with no symbol above 5.3%: the worker has 54% of the core, the receive thread 23% and the lab's trunk 16%.
A refusal crosses the ring and an `AF_XDP` send through a veth. Refusing in the program would skip both, and was not built.

## Three runs beside 0.3.1

`3f6236b` (old) and `1a388bb` (new) ran alternately on a 32-core Zen 3 VM with Linux 6.18, from the same scenario files. Each round ran the scenarios in the table's order. No run was repeated or discarded.
The VM ran nothing else, but **its host was short of CPU.** The vCPUs together waited 677, 621 and 930 s in the old rounds, and 203, 24 and 1,248 s in the new ones, of 7,200 to 8,000 s each. The wait was not recorded by scenario.

In `push-storm` and `storm-ecmp` the old lab lets routers choose for inside endpoints, and the new one does not (`85559e0`). Those rows measure that change of deployment together with the code.

Times are in ms. P4 is the number of flows that missed it; no other promise was violated and no flow was reset. A dash is a figure that the lab could not measure, and * marks a run that it called invalid because too few flows were established.

| scenario | build, round | P4 | refused | longest recovery | stall p99.9; max | gateway µs a flow | packets a flow | generator lateness |
|---|---|---|---|---|---|---|---|---|
| `push-storm` | old 1* | **23,775** | 103,625 | 2,872 | 3,080; 3,327 | 27.2 | 5.6 | 54 |
| | old 2 | **44,682** | 0 | 3,879 | 4,129; 4,153 | 29.0 | 6.5 | 9 |
| | old 3 | **75** | 0 | 2,175 | 2,327; 2,639 | 19.2 | 5.0 | 4 |
| | new 1 | 0 | 0 | 1,366 | 1,384; 1,396 | 15.7 | 3.1 | 12 |
| | new 2 | 0 | 0 | 1,547 | 1,573; 1,577 | 16.0 | 3.1 | 11 |
| | new 3 | 0 | 0 | 1,223 | 1,245; 1,253 | 13.7 | 3.1 | 6 |
| `storm` | old 1 | 0 | 15 | 1,273 | 1,376; 1,494 | – | 6.4 | 102 |
| | old 2 | 0 | 163 | 1,575 | 1,688; 1,734 | – | – | 142 |
| | old 3 | 0 | 0 | 317 | 420; 435 | 13.5 | 4.0 | 59 |
| | new 1 | 0 | 0 | 272 | 369; 389 | 12.6 | 3.9 | 43 |
| | new 2 | 0 | 0 | 229 | 346; 369 | 12.5 | 3.9 | 100 |
| | new 3 | 0 | 0 | 267 | 371; 393 | 12.9 | 3.9 | 58 |
| `storm-ecmp` | old 1 | 0 | 0 | 825 | 877; 892 | 18.0 | 4.8 | 5 |
| | old 2 | 0 | 0 | 899 | 1,040; 1,080 | 20.8 | 5.0 | 4 |
| | old 3 | 0 | 0 | 781 | 836; 855 | 17.4 | 4.8 | 2 |
| | new 1 | 0 | 0 | 423 | 643; 656 | 14.7 | 4.6 | 3 |
| | new 2 | 0 | 0 | 481 | 680; 699 | 15.1 | 4.6 | 2 |
| | new 3* | 0 | 1,195 | 1,550 | 1,892; 1,955 | – | – | 320 |
| `storm-nat` | old 1 | 0 | 0 | 1,078 | 1,163; 1,196 | 38.1 | 5.4 | 49 |
| | old 2 | 0 | 0 | 1,052 | 1,139; 1,179 | 37.3 | 5.4 | 57 |
| | old 3* | **181,705** | 92,831 | 13,704 | 10,355; 14,002 | – | – | 248 |
| | new 1 | 0 | 0 | 950 | 1,065; 1,089 | 31.1 | 3.7 | 68 |
| | new 2 | 0 | 0 | 968 | 1,073; 1,099 | 33.7 | 4.2 | 60 |
| | new 3* | **137,617** | 291,394 | 10,587 | 12,255; 12,415 | – | – | 2,807 |
| `push-storm --xdp` | old 1 | **44,062** | 0 | 4,908 | 3,211; 5,227 | 33.7 | 13.1 | 296 |
| | old 2 | **30,322** | 0 | 2,713 | 2,867; 2,935 | 27.6 | 12.0 | 127 |
| | old 3 | **171,603** | 0 | 12,824 | 10,551; 12,872 | 59.1 | 22.6 | 48 |
| | new 1 | 0 | 0 | 1,248 | 1,204; 1,362 | 15.6 | 4.4 | 290 |
| | new 2 | 0 | 0 | 770 | 905; 1,214 | 13.0 | 3.9 | 343 |
| | new 3 | 0 | 0 | 997 | 1,028; 1,081 | 14.2 | 4.0 | 736 |
| `storm-one-core --xdp` | old 1 | 0 | 0 | 187 | 274; 281 | 6.0 | 3.9 | 11 |
| | old 2 | 0 | 0 | 153 | 245; 248 | 5.3 | 3.9 | 2 |
| | old 3 | 0 | 0 | 193 | 285; 288 | 5.8 | 3.9 | 2 |
| | new 1 | 0 | 0 | 179 | 270; 272 | 6.0 | 3.9 | 2 |
| | new 2 | 0 | 0 | 177 | 261; 270 | 6.2 | 3.9 | 2 |
| | new 3 | 0 | 0 | 275 | 367; 373 | 7.1 | 4.1 | 2 |
| `storm-one-core-vanished --xdp` | new 1 | 0 | 0 | 166 | 257; 260 | 5.3 | 3.8 | 2 |
| | new 2 | 0 | 0 | 47 | 140; 142 | 3.6 | 3.8 | 4 |
| | new 3 | 0 | 0 | 281 | 369; 376 | 6.5 | 3.9 | 10 |

- **The push storm keeps P4 in six runs of six,** where 0.3.1 missed it in all six. Both medians meet their targets of 1.5 and 1 s, but with XDP only by 3 ms, and with a late generator that spreads the burst.
- **`storm` misses 350 ms, and shows no gain.** Two old runs are probably the host's: the same commit took [360 to 432 ms](cost-of-corrections.md#epochs-derived-keys-and-generations) on an idle VM. Ten runs, for the bound of 600 ms, were not made.
- **`storm-ecmp` misses 600 ms.** Its work is 370 ms for each worker, and starts after the routers' 200.
- **`storm-nat` misses 650 ms by far.** It needs 27% fewer packets and 14% less CPU, which is still 810 ms for each worker. Both builds collapsed in their most starved round.
- **The [slowdown on one core](#what-it-costs) is neither confirmed nor excluded.** It was seen with 150,000 requests, and `storm-one-core` has 50,000, which one core absorbs. Here the median stall is equal, and the CPU time 7% higher.
- **Vanished devices cost no visible time** in this scenario, but its runs range from 140 to 369 ms, which is wider than the 20% to be resolved.

## Not solved

With a `user_timeout` of 10 s, the model's routed burst still breaks flows: 29 to 108 with inside endpoints that steer, against 73 without these changes, and 734 against 232 with ones that do not.
Such flows resend every 0.8 s whatever `Queued` says, so their duplicates keep the sockets full. Letting `Queued` exceed that bound still broke 395 to 627 of the latter.
