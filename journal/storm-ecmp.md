# The storm behind routers

## Problem

`storm-ecmp` stalled twice as long as `storm`: 1,001 ms against a target of 550, with recoveries of 610 ms against 250. It had never been profiled. Times are milliseconds, on a 32-vCPU VM.

## The timing

The routers send to the dead gateway for 200 ms. A device resends after 65 ms, and TCP retransmits 200 ms after that.

| flows scheduled at | first transmission to a survivor | at | least stall |
|---|---|---|---|
| 125 to 200 | the resend | 190 to 265 | 85 |
| 0 to 125 | TCP's retransmission | 265 to 390 | 285 |

So the survivors get the same 1.5 million flows a second as in `storm`, and a recovery of 250 ms gives a stall of 535. The stall target follows from the recovery target.

## Wrong guesses

- **That each flow is recovered twice, once for each direction.** Routers hash a backend's socket, not its flows. Three backends in four keep their gateway, which has cached the flow since its SYN-ACK.
  Of the others' 75,000 responses, two thirds miss again. That is 17% more recoveries, by calculation.
- **That the emulated routers are slow.** They are not among the generator's 36 largest functions.

## The cause

The endpoints' counters showed it. The run needs about 10.55 million segments, and sent 13.18 million: 2.6 million repeats beside the storm's 0.9 million useful segments.

With endpoint steering, a host that hears its gateway leaves a late answer to TCP. Behind routers that rule was missing, since the host does not know its gateway. So a backend repeated every response whose ACK had queued for 45 ms.
Each repeat is a plain send to a device, a worker's most expensive operation, and earns another ACK. Devices also sent their second resend 50 ms after TCP's retransmission, into the same queue.

| change | commit |
|---|---|
| A host skips its first two resends while any of its flows gets answers. All of them take one path. | `6b0c81e` |
| TCP's first retransmission postpones the second resend by 250 ms. | `c930c79`, `a9b940b` |

The second change first applied with endpoint steering too, where it would have spared a lone survivor 190,000 probes. But that resend starts the search, so a device whose first two gateways were dead
stalled for 640 ms, and five simulator tests failed their bound of 500. It now applies only behind routers, where a flow cannot move.

Alternating runs. Both sides have the gateway's backlog of misses, and "after" also has the later changes of [storm-endpoints.md](storm-endpoints.md), from `c5aba84` on, which save only CPU. The two changes were not timed apart.
**The host was overcommitted:** the vCPUs waited 51 to 149 s in each run, against 1 s on a quiet one, so only the two columns compare.

| | before | after |
|---|---|---|
| segments sent, millions | 13.64, 13.18, 12.77 | 11.14, 10.96, 10.75 |
| recovery max | 2,017, 1,475, 1,026 | 967, 827, 659 |
| stall max | 2,330, 1,781, 1,345 | 1,255, 1,136, 928 |
| storm arrival | 466, 356, 343 | 244, 243, 272 |
| connect p99.9 | 4,293, 3,195, 1,835 | 582, 442, 365 |
| verdict | the first run **failed** for 44 flows, at the 2 s bound | all passed |

## Profile and roofline

`perf record` on all cores at `f511174`, in a run with a recovery max of 581 and a stall max of 864. A second run had 872 and 1,174. Both passed, and both were on an overcommitted host (71 and 95 s of waits),
so **both targets were missed, and no run of this commit on a quiet host is recorded here.** The first run sent 10.68 million segments: 1% above the need.

Busy vCPUs in each 100 ms, from about the time that the routers converge:

| role (threads) | before the storm | 0 | 100 | 200 | 300 | 400 | 500 | 600 | 700 |
|---|---|---|---|---|---|---|---|---|---|
| gateway workers (12) | 2.9 | 10.6 | 12.0 | 11.3 | 11.1 | 10.5 | 9.7 | 8.8 | 5.5 |
| devices (12) | 1.6 | 7.8 | 9.6 | 6.9 | 5.8 | 7.2 | 6.1 | 4.6 | 2.9 |
| backends (10) | 2.3 | 4.7 | 5.0 | 5.7 | 6.5 | 5.5 | 5.6 | 4.7 | 3.7 |

| role | CPU for each flow, less the background | kernel | largest entries |
|---|---|---|---|
| gateway | 18 µs | 67% | none above 3%: softirqs, the cache's prefetch and touch, wake-ups and inter-processor interrupts, copying datagrams |
| device generator | 15 µs, with two transmissions to the dead gateway for most flows | 54% | in a similar run: softirqs 9%, splitting runs into datagrams 5%, loading flows 8% |
| backend | 7.5 µs | 38% | |

The workers are the bottleneck: they are saturated for half a second while the endpoints have idle time, and storm arrival, 217 ms, is near its floor of 200.
300,000 flows at 18 µs are 450 ms of each of 12 workers. They arrive within 200 ms, so the last one waits **at least 250 ms**, which is the whole target. The new connections take another quarter
of the workers, which makes it 410 ms, and the host's interruptions add the rest. The target needs about 13 µs a flow at the gateway, or 17 surviving workers.
A flow that waits over 180 ms is also retransmitted, which is the remaining 1%.
