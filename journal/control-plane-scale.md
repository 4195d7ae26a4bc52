# The control plane with 30,000 backends

## Problem

With `[plain]`, each change of the directory cost two passes over it, and a report to every peer. Departed entries, up to 100,000, were in every pass. The heartbeat period grows with the endpoints, and three things were tied to it: the evidence for a plain RST, the reaction to a crash, and the period itself, which fell when an overload let leases lapse.

`--bench control_plane` runs real gateways under scripted backends. Version 0.3.1, two gateways and 30 services, on a busy 32-core VM:

| backends | controller CPU | heartbeat p99 | lost flows reset within 5 s |
|---|---|---|---|
| 10,000, 100 replaced a second | 63% | 28 ms | 0 of 400 |
| the same after 200,000 departures | 69% | 35 s; 508 leases left | 0 of 400 |
| 30,000 | 26% | 110 ms | 0 of 400; SYNs reached crashed backends for 22 s |
| 3,000, two crashes a second in other services | 7% | 11 ms | 345 of 400 |

[Performance](earlier-measurements.md#the-control-plane) has the present figures. Those below are single runs on that busy VM, except in [the last section](#three-runs-of-each-row).

## The controller

| step | 10,000 with churn | 30,000 |
|---|---|---|
| 0.3.1 | 63% | 26% |
| running digests, at most four change reports a second, and a table for departed entries | 16 to 19% | 32 to 34% |
| contiguous entries that hold a copy of their lease's end | 13% | 12% |

I expected the remaining passes, four a second, to be cheap. They were over half of the time: 250 ns for each entry and pass, since a tree's node and the lease behind a pointer are two cache misses, and nothing stays cached for 250 ms.
The alternative was a timer for each entry, and running sums for the lease check, the visibility, the relay hints and the key report. That is seven aggregates to keep in step, and its worst case, all endpoints late after a pause, is the full pass again. Contiguous entries left the rules unchanged. So changes are incremental, and the periodic passes are still linear, at a quarter of the controller's time with 30,000 endpoints.

Two smaller costs showed only after a mass departure. A change copied a shard of the workers' map, and with it the reference counts of 800 departed entries; those now have a map with 4,096 shards. And each snapshot copied the set of late backends.

A change was reported before workers could use it, so that a peer knew of an endpoint that only this gateway had heard, even if it died at once. I first reported at most four changes a second, since the loss of a peer unsettles the cluster, with exceptions for a drain and for peers of version 0.3.
That was wrong. A gateway that crashes and restarts within 3 s has lost no peer, and adopts the full history of one that has not yet noticed the crash. It could then reset a live flow of the unreported endpoint (`restarted_gateway_adopts_no_history_that_lacks_the_last_endpoint_of_its_predecessor`).
Now each new member or lease is reported at once, only removals wait, and the exceptions are gone. That costs one datagram for each peer and registration, or fewer under load. The table's figures are from before that.
That report is one unacknowledged datagram, so its loss left the bug. The cause was that a history was adopted without its condition: it holds only while every process that its owner still counts on is running.

| option | result |
|---|---|
| The survivor counts the loss when it hears the new process. | Its earlier reports reach that process too. |
| A new process ignores the history in the reports of its first four periods. | Not tried. It is a timer, and delays every new gateway's first RST to about the bound of 5 s. |
| A report names the receiver's process. | It misses the restart of a third gateway, which the new process has never heard either. |
| **A report has the sum of the process ids of the sender's contacts, and is adopted only by a gateway with the same contacts.** | Both then count the same losses. It replaces the guess that a member without a status may be lost, which a restarted member defeated. |

A gateway of version 0.3 does not send that sum, so the first upgraded gateway adopts nothing and listens for `holder_timeout`.

The period now counts the lapsed endpoints that have not yet been challenged eight times, or that have sent a stale heartbeat. Counting all that have lapsed within ten leases would diverge: at 100 crashes a second, each second of period adds 3,000 entries, which is 1.5 s.

The benchmark reaches its departures at 4,000 a second. On the busy VM that overflowed the heartbeat socket, and the scripted backends do not repeat a goodbye, so thousands of them counted as crashed.

## Evidence for each service

An RST needs a complete list of backends, and thresholds that cover every flow.

**The list.** Gateways compared one digest of all endpoints and leases. A lease lapses at different times at different gateways, so steady crashes anywhere kept the digests apart. Now there is also one for each service. Hashing services into 64 buckets would have bounded the report, but with 30 services a third of them would share a bucket.

**The thresholds** had to come from heartbeats after the segment: two periods, or 30 s.

| option | verdict |
|---|---|
| Wait for two periods | Misses 5 s from 5,000 backends on. |
| Challenge the service's backends | 1,000 to 30,000 heartbeats for each round, at every gateway that sees a stray segment. |
| A backend sends no SYN-ACK until all gateways have acknowledged its threshold | A dead gateway blocks new flows for a lease of 45 s. |
| Put the thresholds in the digest | They fall at different times at different gateways, so the digests never match. |
| **Each gateway reports the highest draw among the service's recent SYN-ACKs** | Chosen. It is 12 bytes for each service, and sound for the same reason as the bound of a silent backend: each flow's SYN-ACK passes a worker. |

A backend wins a flow with the lowest of n draws, so the highest of M winning draws adds about ln M candidates. The bound raises the thresholds in the one index, so no reader of the index can miss it.

Heartbeats after the segment had a second use: they show a gateway that this one does not hear. So an RST still waits for a heartbeat of every endpoint, or for 3 s. With a period of 1 s that is the former rule, so small clusters reset no flow sooner. It is why an RST takes 3.1 to 3.3 s at any size.

Extending the model meant listing the ways in which a backend gets a flow, and one had no SYN-ACK: the handover of a client with a SYN cookie. Its draw was never recorded, so the flow could be reset while its backend was silent. `silent_backend_keeps_a_flow_that_it_has_taken_over_with_a_cookie` covers it.

Outbound flows still need the digest of all endpoints, so steady crashes delay their RSTs. That is a known issue: a digest for each host would not fit a report.

## Watchers

| option | verdict |
|---|---|
| A gateway tells some endpoints a shorter period | It needs no new agent, but the agent derives fencing and takeovers from each period, and the shorter lease would start `holder_timeout` 42 s early. |
| A notice ends the lease | One lossy link would stop an endpoint's flows at every gateway. |
| **The endpoint promises its next heartbeat, and a notice only steers new flows** | Chosen. The endpoint knows which gateways answer it and their zones, so it replaces a dead watcher itself. |

Three watchers at 1 s cost each of 40 gateways 2,250 heartbeats a second with 30,000 endpoints, but each of 3 gateways 30,000. So a small cluster gets fewer watchers and 2.5 s. With two gateways and 10,000 backends, that still takes the heartbeats from 2,200 to 3,400 a second.

A false suspicion must end quickly, or the few unsuspected backends would get all new flows. So each gateway challenges a suspected endpoint at once.

Watchers added a feedback loop. With six benchmarks at once, each controller got about a fifth of a core, took its queued heartbeats for missing ones, and challenged their senders: 29 to 35% CPU, and a median delay of up to 11 s. Now an endpoint is late only if the socket has been emptied since its heartbeat was due.
The scripted backends got the agent's pacing in the same step, so I cannot say what each gained. Together they gave 18 to 28% and medians of up to 1.1 s, but the p99 stayed at 8 to 69 s: the threads waited for a core three to four times as long as they ran. Alone, the same scenarios kept up.

I also ran 2,000 plain seeds with a period of several seconds. None reset a live flow. 31 failed checks that assume a lease of 3 s: 46 late resets, and one outbound flow that its server had not accepted when the run ended.

A later sweep, with `max_heartbeat_rate = 1`, failed 28 of the first 2,000 plain seeds, all by late resets. The unaccepted flow did not recur, and remains untraced.

| seeds | cause | result |
|---|---|---|
| 23 | The final check starts `holder_timeout` and 20 s after the faults. A lease of three long periods precedes that timeout, and two periods follow a gateway's start or end. | They pass if the check waits 20 s longer, so these are the documented waits. |
| 5 | A retired service had no record of recent draws, so its evidence needed two heartbeat periods. A lookup waits 10 s, so with a period of 15 s the RST might never come. | Fixed: `lost_flow_of_a_retired_service_is_reset_within_5_s_although_heartbeats_are_rare`. |

With the fix, and a check that waits 30 s longer, all 2,000 pass.

## 40 XDP gateways on ten cores

The lab's 3,300 endpoints register with 40 socket gateways in under 12 s on eight shared cores. With `--xdp` on ten they had not after 120 s, before and after these changes. In a run of 0.3.1:

- One gateway received about 10,000 datagrams a second, where heartbeats need 2,300. An endpoint that is not yet accepted repeats each heartbeat after 50 ms, and one without any gateway probes all 40 seeds every 400 ms.
- The CPU went to controllers (48%), to workers (26%), which had only probes and list requests to answer, and to the endpoints (23%). No function had over 4%.
- The gateway's veth dropped 28% of the frames that it sent. The lab waits until all 150 endpoints of a process have a lease at all 40 gateways at one time.

So the likely cause is a congestion collapse of the start, which the lab's XDP topology makes dearer for each datagram and lossy. That guess was [mostly wrong](plain-site.md#the-start-that-never-ended): the lab's `fork` took a second for each process.

## Limits

A report named at most 256 endpoints that few gateways reach, and now has pages. If every gateway of a zone named all of its endpoints, each peer would merge 260,000 identifiers four times a second at full size. So beyond the first page about six gateways name each. The default `xdp.endpoint_capacity` has doubled. The targets reach no other limit, and [Sizing](../docs/sizing.md#6-limits-of-one-cluster) states those.

## A TUN agent's restart

With 150,000 flows, the kernel's list of sockets and its parsing were 39% of the restart, and the rest was in series with it: two sets of all tuples under SipHash, a tree insertion for each flow, and four cache misses for each socket.
The list now runs in threads of its own, one for each address family, while the state file is read. It must follow the opening of the device, so that the agent sees every later segment, and so the device now opens first.

In three alternating restarts with 300,000 flows on the busy VM, the stall went from 3.1, 4.1 and 3.6 s to 1.6, 1.3 and 5.6 s. That misses 0.5 s, and I did not find the cause of the last run.

The list is what remains, since the kernel visits each socket of the host and fills a `tcp_info` for it. Adopting each socket at its flow's first packet would hide it, but would put a second, lazy path into the code that decides which bytes were delivered. I did not build that.

### The profile of a restart

Four restarts at `7e3ba5df`, ahead of the other work of that VM, stalled for 1.26, 1.30, 1.20 and 1.18 s. One of them:

| phase | ms | where the time goes |
|---|---|---|
| the killed process exits | 110 | |
| one thread lists the sockets | 850 | 245 in the walk of the kernel's hash table, 335 in filling each socket's attributes, and about 70 in parsing |
| meanwhile, another restores the flows | 850 | about 280 in reading the file twice, 140 in cache misses of two lookups, and the rest in insertions and page faults |
| sockets are matched to flows | 205 | cache misses, although they are prefetched |
| after the stall, each socket is checked by its tuple | 1,360 | the kernel's lookups |

The two long phases run side by side, so a faster restore alone gains nothing. The kernel's part of the list is 2.3 µs a socket, which exceeds the target by itself.
A filter on ports could divide the attributes among threads, but each would repeat the walk, and outbound flows share one remote port. With four threads and a restore that is twice as fast, the estimate is still 0.75 s.
So 0.5 s needs the lazy adoption above, and is missed. Neither was built.

## Three runs of each row

The five scenarios ran at once on an otherwise idle VM, three times. [Performance](earlier-measurements.md#the-control-plane) has the figures.
With 10,000 backends and churn, the controller took 8.4 and 8.6% of a core. So the earlier 14% came from the busy machine, where other work shares each core and its caches. In the third round the VM waited 1,106 s for its host in 111 s, and every CPU figure doubled.

After 200,000 departures it took 9.7 and 11.8%, so that row is not quite unchanged. Two profiles side by side on the busy machine, at 14.2 and 17.1%, are flat: no function of the gateway has over 5%.
The difference is in `malloc` (2.1% of the samples against 5.5%), and in copying the larger shards of the workers' maps and updating the former incarnations (about 9% after the departures). That is 1 to 3% of a core, with the same heartbeat delay, and was left.

The scenario with 30,000 backends reset only 144, 149 and 163 of 400 lost flows in time. It had begun 30 s after the start, within the two heartbeat periods for which a new gateway waits, and with ten crashes in the measured service.
After 60 s, three runs without crashes reset all 200 each, and one with them 185: a silent backend is a candidate for some tuples.
