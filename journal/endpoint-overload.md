# An overload that lasts

[failover](failover.md) has replaced these rules.

## Problem

After [congestion control](congestion-control.md), two runs at [full size](full-size.md) still lost a million flows each: one with small gateways, one with a single small outside host. The model had finite links and
unlimited CPU, and reproduced neither.

So a simulated process got a `Processor`: a turn takes time for each datagram and frame that it reads or sends, and its sockets hold 0.25 s or 5 s of work. The worker's overload detector moved from the runtime into the
worker, so that the simulator runs it. The model keeps its 40 gateways, 30 backends and 120,000 flows. 1,000 short connections a second fill the chosen resource, 200 long flows a second do an exchange, one gateway dies, and
the load lasts 140 s. Backends' heartbeats are not scaled down and cost them 30%, as on a machine with hundreds of backends.

It reproduced every failure at once, **also at 60% load**, where the storm is only the trigger. `cargo test --release -p pumice-sim print_overload_outcomes -- --ignored --nocapture` runs all 56 cases.

| finite, behind 5 s of queue | load | before: flows broken; connections/s | after: flows broken; longest stall; connections/s |
|---|---|---|---|
| all gateways | 60% | 1; 15 | 0; 18 s; 269 |
| | 200% | 13,669; 15 | 0; 6 s; 553 |
| all backends | 60% | 20,475; 6 | 0; 41 s; 512 |
| | 200% | 22,132; 8 | 0; 58 s; 468 |
| 3 of 30 backends | 60% | 2,971; 599 | 0; 40 s; 600 |
| one of four outside hosts | 60% | 0; 477, and never calm again | 0; 6 s; 571 |
| | 200% | 2,088; 1,509 | 0; 19 s; 1,574 |
| that host's link | 60% | 1,166; 595 | 0; 6 s; 574 |
| | 200% | 2,860; 1,577 | 0; 53 s; 1,541 |

"After" is `45812b5`, at which one of the 56 cases breaks one flow: see [below](#what-remains). In the first runs the backends' capacity did not yet allow for their heartbeats, so their "before" is harsher.
The fair comparison is the row without the monitor in [the next table](#each-change-by-itself). The 36 cases of the link model still break no flow, and their longest stall is 88 s.

The same three overloads [on real processes](earlier-measurements.md#a-lasting-overload) lost up to 340,000 flows before, and none in nine runs afterwards.
The old build also counted 1 to 429 violations of P2 there, like the 18 of the full-size run. With the corrected [checker](checker.md), one more run of that build lost 29,526 flows and counted none.

## What sustained it

Counting the frames at the slow process, by type and second:

| frames | why |
|---|---|
| SYNs | Nobody shed for an endpoint. Gateways saw only their own queues, and those of most backends together. |
| Queries, four for each packet served | Each resend moved the flow, each move was a miss, and each query was repeated. |
| Resends of the *healthy* peer, 18 in 7.5 s | The query that its own move caused counted as news of a working path, and earned four more quick resends. |
| Heartbeats at twice their rate, and 160 challenges a second | A late answer was retried after 50 ms, and a stale nonce drew another heartbeat. |
| Probes, 40,000 a second | An opener whose SYN had been dropped for a minute searched all 40 gateways every 1.7 s. |

## Options for the signal

| option | decision |
|---|---|
| The runtime reports a backlog in its socket | Exact, but blind to a full link, and three runtimes would need it. Not built. |
| A limit on handshakes in flight | Needs no baseline, but one dead destination fills it. Not built. |
| The share of flows that are overdue | A dead peer or a satellite link looks the same. Not built. |
| **A probe to the gateway just heard** | Chosen. It crosses the host's own link and socket, and neither a dead gateway nor an outage gives a sample. |

A backend could reject SYNs itself, but each rejection is retried at eight others. One byte in the heartbeat lets gateways shed for it at no cost to it, and heartbeats do not wait in its receive queue.

## Each change by itself

One rule is off at a time, in an earlier form of the final code. A cell is the longest stall in seconds, then the connections completed a second, at twice the capacity.

| off | all backends, 0.25 s queue | all backends, 5 s | one host's link, 5 s |
|---|---|---|---|
| nothing | 33; 581 | 52; 409 | 46; 1,612 |
| the monitor | did not finish in 4 minutes | **5,068 broken**; 58 | **2,546 broken**; 1,691 |
| the backoff from a slow peer | 36; 578 | 50; 404 | **15 broken**; 1,508 |
| a congested backend ignores its share of SYNs at once | 66; 570 | 92; 376 | no change |
| the share falls at the first late probe after a relapse | 62; 606 | 65; 386 | 47; 1,597 |
| heartbeats are retried after a third of a period | 53; 507 | 65; 317 | 42; 1,609 |
| one heartbeat a period under congestion | 42; 573 | 59; 356 | no change |
| no challenges to a shedding endpoint | 63; 572 | 75; 362 | no change |
| no repeated queries to it | 37; 537 | 61; 365 | no change |
| `Unreachable` for it carries CONGESTED (removed, since it did not help) | 11; 574 | 49; 405 | no change |

The longest stall is one flow's, and varies by a factor of two for no reason. The rules at the gateways, all 40 slow with a 5 s queue:

| off | 60% load | 200% load |
|---|---|---|
| nothing | 13; 408 | 5; 514 |
| the socket for SYNs | 1 broken; 14 | 20 broken; 66 |
| openers do not search | 11,776 broken; 12 | did not finish in 2 minutes |

The new socket alone would have been worse than nothing: it drops SYNs silently, and silence is what started the searches.

## Failures and wrong guesses

- **A new draw for each SYN and backend.** With six draws a share of 50% admits 98%, so the share swung from none to all. Each connection now has one ticket.
- **A fixed recovery time.** 10 s relapsed every 20 s. 30 s was stable, but would refuse for half a minute after every storm. It now starts at 1 s and triples with each relapse.
- **Probes cannot see the wait for a core.** The model passed, and real backends still lost 825 flows. Their thread served 64 sockets in turn, a round took seconds, and each probe was answered within its sender's own turn.
  Late timers now count. In a short run that took the longest stall from 44 s to 4 s.
- **Counting very late answers** was my first attempt at that. It did not help, and one pause tripped it (seed 363271).
- **Deferring is not free.** A host with a quarter of a core spent all of it creating, retrying and failing deferred flows, and opened 100 connections a second.
- **Shedding removed the frames that triggered probes**, so the congestion outlasted its queue by 2 s, and a storm that had refused nothing refused 3,490 connections.
- **A worker that emptied its SYN socket by dropping never reached its 3 s**, and so never refused. On real processes it then served 22,000 connections a second of 30,000, but 1% waited two minutes.
  Refusing gives every opener an answer within seconds, and serves about half as many. I chose the answer.
- **Behind routers, refusing SYNs does not relieve a gateway.** Half of its load is the return direction of connections admitted elsewhere. Four slow gateways broke 75 flows at 60% load, until they also dropped SYN-ACKs.
- **An outside server rejected its share at once,** and so refused outbound connections in storms that had refused none. The storm benchmarks found it. It now ignores them for the first 3 s.
- I took one real run for a regression, because the old build had carried the same load. Side by side both collapsed: the machine's speed had changed.

An independent review then proved four faults, all now tests:

| fault | fix |
|---|---|
| A backend whose device was cut off from 30 of 40 gateways took it for slow, moved at every third resend, and lost 9 of 400 flows. | It moves at every resend, and backs off to 5 s at most. The last of the 400 takes 93 s, against 20 s before this work. |
| With half of the gateways 180 ms farther away, a host refused every connection for ever. | A baseline for each gateway. |
| One download that filled a device's link made it refuse 50 of 90 connections. | A floor: connections that are a small part of the traffic are not shed. |
| A host that reached only the anycast address lost every probe, and refused everything. | The floor, and no sample before a gateway's first answer. |

The first floor counted duplicates as traffic, and so kept alive the very queue that made them.

The second million seeds then found three late recoveries, by up to 0.7 s:

| seed | cause | fix |
|---|---|---|
| 1000548104 | Late duplicates from a dead gateway drew probes, which looked like a queue. | Only a segment with something new starts the probing. |
| 1000798668 | A flow still took its peer for slow after an outage. | A failed gateway restarts its count. Restarting it at any unheard gateway kept a saturated link saturated for longer. |
| 1000037490 | A list request to a dead gateway blocked the next one for a second. | An unlisted gateway is asked after 500 ms. |

## What remains

- Behind routers, a gateway that is offered twice its capacity in SYN-ACKs alone cannot shed them. With four such gateways and a 5 s queue, 1 of 31,000 active flows breaks. Withdrawing its route would end that, but could cascade, and is not built. It has since been [fixed](bugs/return-traffic-starves-a-slow-gateway.md) in another way.
- At 60% load behind a 5 s queue, slow gateways with separate devices serve every established flow, but go on refusing half of the new connections.
- Goodput under overload is a third to two thirds of capacity, and less for a host that spends its core on being refused.
- A storm that outlasts a few seconds now costs more connections. On VMs `zone-loss-small` refused 50,886 until 32 s after the loss, against 30,221 until 12 s, though on slower machines. I suspect the slow recovery after relapses.
- A small cluster has none of the endpoints' rules until an overload has made it large. With 2,000 long flows and a slow outside host none was lost, but the longest stall was 38 s and not 2 s.
- The lab's separate devices share a process but no knowledge, so nothing protects that process when it is the bottleneck.
