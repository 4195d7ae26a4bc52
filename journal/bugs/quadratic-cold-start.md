# Two costs that grew with the square of the cluster

**Found by** profiling the simulator's scale run at 40 gateways and 3,000 backends.

| cause | fix | time of that run |
|---|---|---|
| (before) | | 45 s |
| Each turn with a registration rebuilt the service's whole balancer, which was more than half of the profile. | A balancer is rebuilt at most once in 10 µs for each of its backends. A pick skips backends that have left meanwhile. | 28 s |
| Each heartbeat woke the endpoint and scanned all of its gateways. | Routine heartbeats share about 16 passes a period, at the cost of 4% more heartbeats. | 19 s |

These are single runs on a shared machine, and the second ran under `perf`.
