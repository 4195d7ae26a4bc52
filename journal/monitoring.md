# Monitoring

## Reading a worker

Workers own their counters and tables, and run a request between two turns. A scrape copies the counters, the latency histogram and at most 1,024 pool entries, so it does not depend on the flow count:
0.7 to 1.0 ms with 1,000 flows and 0.6 to 0.9 ms with 2,000,000 (`cargo bench -p pumice-cli --bench monitoring`, three runs, a busy 32-core EPYC VM). Shared atomic counters were not tried; they would
add cost to every packet to save this.

`/flows` copies 1,024 entries a turn and filters on the admin thread. A whole scan of 2,000,000 took 143 to 286 ms, during which a flow's 99th percentile round trip was 433 to 642 µs (144 to 337 µs without).
The scan runs downward because a removal moves the last entry into the gap: upward, that entry would be skipped.

## The whole cluster from one gateway

| option | result |
|---|---|
| The command asks every gateway's admin API | Not built. The API is on loopback or a Unix socket by default. |
| Figures inside the SWIM identity | Not built. Each change would be a membership change. |
| **Each gateway sends each peer a summary once a second** | Chosen. One small authenticated datagram beside `PeerStatus`. It is JSON, so versions can add fields during a rolling upgrade. |

## Pool use

Counting cached flows by destination is wrong here: a cache lacks idle flows, which are the ones that fill a pool, and has only its gateway's share. Heartbeats give a bound for backends, but outside
servers send none, and those are the destinations whose pools fill. What every gateway does see is conflicts. The first tuple of a flow is uniform over the pool, so it conflicts with a probability equal to the share in use.
While a pool of 1,000 filled evenly from 0 to 80%, the estimate was 0.388 and 0.458 in two runs, against a true mean of 0.40. That also shows its weakness: it is an average over recent offers, and the pool was at 0.80 by then.

A destination is tracked from its first conflict on, which selects the full ones without a top-k sketch and costs nothing while pools are empty.

## Wrong guesses

- The last histogram bucket was given the bound `f64::MAX`, which prometheus-client 0.26 prints as a number and not as `+Inf`. The process test for the `+Inf` series found it.
- `promtool check metrics` 2.42 reports "no help text" for every counter, because it reads OpenMetrics as the older format. A real Prometheus 2.42 scraped the output, and computed a quantile from it.
- `pumice explain` first used the inner source as an outside opener's underlay address. That gives a wrong backend under source affinity, which hashes both, so it now requires `--underlay` there.
