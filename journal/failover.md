# Failover without multiplying the storm

## Problem

When a storm exceeded the survivors' rate, endpoints multiplied the work, and then left flows asleep after the queue had gone. The rules had grown one failing seed at a time, to 2,900 lines with
four overload detectors and a mode for large clusters. [Architecture](../docs/architecture.md#failover-and-overload) describes their replacement, and [query-window](query-window.md) its gateway half.

## What each rule gained

Each row is one change, measured in the simulator's congestion model when it was made. The rows have different baselines, and the finished design was not measured with each rule removed.

| rule | case | without | with |
|---|---|---|---|
| A host whose first handshake is pending does not search. | busy links | 4.7 million probes, 19,800 flows lost | 45,000, none |
| No timeout is shorter than twice the host's own round trip, with `ConnectLimiter`. | one overloaded outside host | 23,000 flows unfinished | none; longest stall 9.4 s |
| When both ends await one segment, only its sender moves. The first list fetch waits. | busy links | 13,900 recoveries, 8,700 probes | 9,300 and 2,300 |
| The first timeout after a handshake is three times its duration, and a flow stays after `Queued`. | busy links | 11,500 recoveries | 8,400 |
| The wait after `Queued` has an upper bound. | 13 of 40 dead | longest stall 62 s | 35 s |
| `Search` | one survivor of 40 | 80 s | 0.5 s; 12.3 s at a horizon of 8 s |
| An idle host checks the list every 3 min. | one device, 40 gateways | 147 MB a month | 3.9 MB |

## Wrong guesses

- **Search early.** With a third of the gateways dead, a flow tries one gateway for each timeout, so the tail is geometric. Searching after a sixteenth of the horizon made an overload sustain itself:
  a queue of 0.5 s drew 13 probes from each waking device, and the probes kept the queue. The median stall rose from 0.12 to 2.4 s. Four probes still raised the connects that timed out from 700 to 9,500 or more.
- **A heartbeat measures the host's queue.** It has priority, so it hid the delay that probes had found. The estimate now falls slowly.
- **Every long round trip is a queue.** After a pause of all gateways for 2 s, the next failover took 2 s. Another probe now checks each jump, and a duplicate answer gives no sample.
- **A new flow can stay where its last SYN went.** An earlier SYN may be the one that was answered, and the first request then goes to a dead gateway. The flow follows its `Accept`.

A resend window for each host was planned and not built. The round-trip bound on timeouts took its role.

## Stalls over the floor

The **floor** is the shortest span over which the same burst builds no queue. Each row has eight runs at `5f55465`: both kinds of steering, both initiators, and bursts 2 and 20 times shorter than the floor.
Stalls are less 300 ms, and in floors. The targets were no lost flow, and with up to a third dead 2 floors at p99, 3 at most, and 7 packets.

| limit | dead | floor, s | runs that lost flows | p99 | max | packets a flow |
|---|---|---|---|---|---|---|
| gateway CPU | 1 of 40 | 1.7 to 2.8 | 0 | 0.6 to 1.7 | 0.9 to 2.6 | 5 to **10** |
| gateway CPU | 13 of 40 | 45 to 63 | 0 | 0.7 to 1.8 | 1.0 to 2.6 | **13 to 71** |
| gateway CPU ¹ | 1 of 4 | 21 to 28 | 0 | 1.1 to **3.1** | 2.1 to **3.6** | **14 to 40** |
| outside host's CPU | 1 of 4 | 6 to 9 | 0 | 0.8 to 1.7 | 1.2 to 2.0 | 3 to **15** |
| outside host's link | 1 of 4 | 7 to 16 | 0 | 0.6 to 1.5 | 0.9 to 1.6 | 3 to **11** |
| links, 250 ms queues | 1 of 4 | 3.7 to 5.6 | 0 | 1.0 to **12** | 1.4 to **17** | 5 to **14** |
| links, 10 s queues | 1 of 4 | 3.7 to 5.6 | 0 | 1.3 to **7.2** | 1.5 to **7.4** | 5 to **34** |
| links, 250 ms queues | 4 of 6 | 27 to 38 | **1** (696 flows) | 1.1 to 2.8 | 2.0 to 3.8 | 7 to 24 |
| backend CPU ¹ | 1 of 4 | 8 to 18 | **4** (20 to 447 flows) | 0.8 to **8.7** | 1.6 to **15** | **9 to 19** |

¹ The bisection gave an implausible floor for one case in each row (0.9 and 2.0 s), so the other ranges omit its two runs. They stalled for up to 79 s and 120 s.

Floors were measured at `e1e7c95`. `cargo test -p pumice-sim --test simulation print_stalls_over_floor -- --ignored --nocapture` prints every run.

## Unsolved

- Slow backends and full links still lose flows, as above.
- The tail with many gateways dead: a flow searches only at the horizon, and a host's first connect never does.
- `scenarios/surge.toml` is not clearly faster than before. Behind routers each exchange misses at two gateways, and `Queued` underestimates the wait three to five times.
- When every process lacks CPU, resends still multiply. At a load average of 65 on 32 cores, a storm of 75,000 flows cost 80 packets a flow and stalled for 11 s. At 40 it cost 4.7 and stalled for 1.2 s.
- The mechanisms have about 2,300 lines and 37 constants, or 3,400 and 57 with discovery and sequence tracking. The target was 1,500 and 30.
