# Where the time of a full-size storm goes

## The question for many machines

One machine holds 12 million flows, but not 400,000 connections a second beside them, and its gateways share their cores with the load generator. So it cannot say whether the slowest flows at full size wait for a gateway's CPU, for a timer, or for one slow machine.
That decides whether the next work is on the gateways' cost for each flow, on detection, or on the tail. Plain peers have never run at this size at all.

The smallest cluster that carries the load is that of the [earlier runs](full-size.md) without the two added gateways: 40 VMs of 4 cores, and 22 of 8.

## Method

Version 0.3.1 with XDP ran `full-size-storm` and `full-size-storm-plain` once each, behind the lab's trunk: 40 gateways, 3,000 backends, 13.0 million flows and 400,000 connections a second. A gateway is killed, and 300,000 of its flows send within 200 ms: half requests and half pushes.
The round trip to a device is 20 ms. In the plain run, emulated routers notice the death after 150 ms, as BFD at 3 x 50 ms would. Version 0.3.1's packaged files took 13.5 s for that, so the run shows what remains once they are replaced.
[`storm_phases`](../docs/development/lab.md#where-the-time-of-a-storm-goes) made the tables from each exchange's record, and from each thread's CPU time every 20 ms. The VMs' processors can differ by a factor of two. Both runs cost 44 core-hours.

## The limit

| | agents | plain peers |
|---|---|---|
| The sender's first timeout | 90 ms, the measured median | 200 ms, which a Linux client sets |
| One round trip to the device | 20 ms | 20 ms |
| The query and the request to the backend, at the VMs' least round trip of 2 ms | 4 ms | 4 ms |
| Queueing: 7,700 flows for each survivor at 3.5 µs are 27 ms of one core in 200 ms | none | none |
| **Least stall** | **114 ms** | **224 ms** |
| **Least time until the last flow has its answer** | **314 ms** | **424 ms** |

The agents' timeout is the product's choice. With a timeout of one round trip, their least stall would be 44 ms.

## Version 0.3.1

Times are in ms. A duration is p50 / p99 / p99.9 / longest over the flows. A finishing time counts from the kill, and is that of half / 90% / the last of the machines.

| phase of a device's request | agents: duration | device hosts finish | gateways finish | plain: duration | device hosts finish | gateways finish |
|---|---|---|---|---|---|---|
| The generator sends it | 0 / 12 / 20 / 25 | 203 / 213 / 213 | 213 / 213 / 213 | 0 / 19 / 30 / 33 | 201 / 209 / 209 | 209 / 209 / 209 |
| Detection: it is sent to a survivor | 93 / 157 / 238 / 461 | 534 / 632 / 632 | 442 / 582 / 632 | 201 / 262 / 492 / 1,076 | 919 / 1,151 / 1,151 | 789 / 1,067 / 1,151 |
| Recovery: it is acknowledged | 53 / 252 / 317 / 532 | 667 / 709 / 709 | 539 / 675 / 709 | 76 / 1,385 / 1,866 / 4,050 | 2,759 / 4,809 / 4,809 | 1,511 / 1,671 / 4,809 |
| The response arrives | 0 / 0 / 0 / 25 | 667 / 709 / 709 | 539 / 675 / 709 | 0 / 0 / 34 / 503 | 2,759 / 4,809 / 4,809 | 1,511 / 1,671 / 4,809 |
| **Stall** | **151 / 355 / 422 / 566** | | | **267 / 1,576 / 2,081 / 4,709** | | |
| Stall of a backend's push | 75 / 336 / 400 / 505 | backend hosts: 482 / 523 / 579 | 467 / 515 / 579 | 255 / 1,558 / 2,094 / 3,620 | backend hosts: 2,327 / 2,437 / 3,667 | 2,322 / 3,484 / 3,667 |
| Other exchanges, p99.9: the 2 s before; the storm's first 2 s | 183; 163 | | | 725; 762 | | |
| The whole storm, beside its limit | 709 against 314 | | | 4,809 against 424 | | |

With nine device hosts, the ninth is both the 90% and the last, so the gateways' columns show the long tail: 34 ms with agents, and 3.1 s with plain peers.

The next table has the mean share of a role's cores from the kill until 0.7 s (agents) and 3.5 s (plain). *Sending* is the test bed's trunk, tunnel and virtual socket driver. *Stolen* is time in which a core was runnable and the VM's host ran something else.

| role | computing | sending | disk | stolen | idle |
|---|---|---|---|---|---|
| gateways, agents; plain | 20%; 19% | 33%; 32% | 0 | 13%; 14% | 33%; 37% |
| backend hosts | 32%; 30% | 20%; 19% | 0 | 9%; 14% | 42%; 41% |
| device hosts | 26%; 15% | 20%; 22% | 0 | 12%; 15% | 46%; 52% |

**The machines wait.** A gateway's two workers took 9% of its four cores both before and during the storm with agents, and 8% and then 9% with plain peers. The busiest gateway's took 12%. The flows wait for retransmission timers and for other machines.

## Why the last were last

- **Steal is concentrated.** In each run, six gateways, one backend host and two device hosts lost from 34% to 62% of their time. The median device and backend hosts lost about a tenth or less.
- **With agents, the slow machine is not the last to finish.** The four last device hosts had at most 5% steal and were half idle, and the one with 47% finished sixth of nine. So the last flows waited for another machine or for a second timeout. A recovery needs two round trips to the backend, and its p99.9 of 317 ms is about twice that of an exchange without a fault. That the starved backend host causes it is an inference.
- **With plain peers, the tail is in recovery.** The p99 of recovery is 1.4 s, which would fit two further retransmissions, after 400 and 800 ms. The last backend host had 56% steal, and finished 1.2 s after the ninth. Half of the gateways finished after 1.5 s although their workers were nearly idle, so the cause is common to them. The likeliest is the lookup's wait for candidates on that host, which was not traced.

## What the plain run found

- **P4 was missed for 415 flows, and 46 outbound flows to plain servers were reset.** The five listed resets came 5 s after the kill. The five listed misses came 5 s before it, so some need no storm. The run is invalid too, for the next reason.
- **A tenth of the new connections was refused from 99.4 s on, which was the lab's fault.** My first guess was that the starved backend host, one of ten, was shedding. But the rate was constant, and equal on all device hosts.
  The lab numbered plain sources across all shards, and they repeated after 16,384,000 flows, which is 13.0 million and 9.4 s of short ones. A repeated source meets the same service with probability 10.1% at that skew. Each shard now numbers its own flows.
- In a small trial with backend restarts, no lost plain flow was reset for 102 s, since all gateways had started less than `holder_timeout` before. The plain scenario has no restarts for that reason.

## What to do

1. Detection comes first: it was 13.5 s as packaged, and is most of the typical stall even at 150 ms.
2. For plain peers the tail is ten times the limit, and no processor is busy. Making a miss cheaper will not remove it. The lookup must not wait for a slow candidate, and must not lose a segment whose sender then doubles its timer.
3. With agents the storm takes 2.3 times its limit. Its p99.9 is 240 ms above that of exchanges without a fault on the same VMs, of which 93 ms is the first timeout.
