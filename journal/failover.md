# Failover without multiplying the storm

## Problem

When a storm exceeded the survivors' rate, endpoints multiplied the work, and then left flows asleep after the queue had gone. The rules had grown one failing seed at a time, to 2,900 lines with
four overload detectors and a mode for large clusters. [Architecture](../docs/development/architecture.md#failover-and-overload) describes their replacement, and [query-window](query-window.md) its gateway half.

## What each mechanism gains alone

Each row disables one rule of the agent at `5981681`, by a local edit. The first five columns are [storms](#stalls-over-the-floor) 20 times shorter than their floor, as the longest stall in floors / packets a flow.
Devices send first, unless the column says otherwise. *Tail* is the longest stall of `zone_loss_on_a_lossy_network_has_a_short_tail`, and *host* that of `overloaded_outside_host_sheds_its_own_connections`.
Each cell is one run. Unrelated edits move a maximum by up to a third, so only the bold cells are evidence.

| without | gateway CPU, 1 of 40 | links, 50 ms queues | links, 10 s queues | the same, backends first | backend CPU, backends first | tail, s | host, s |
|---|---|---|---|---|---|---|---|
| nothing | 2.4 / 11 | 4.1 / 10 | 6.7 / 20 | 1.1 / 4 | 1.3 / 6 | 2.4 | 11.9 |
| the horizon (always 250 ms) | **2.3 / 88** | **4.5 / 26** | **15.7 / 82** | 1.1 / 4 | 1.0 / 6 | 1.2 | **21.0** |
| dropping TCP's retransmissions | 2.9 / 14 | **2.7 / 15** | **12.3 / 51** | **1.8 / 8** | **1.8 / 10** | 2.2 | 13.6 |
| waiting after `Queued` | **4.3 / 12** | 5.6 / 12 | **11.1 / 40** | **1.7 / 6** | 1.3 / 6 | 2.2 | 11.9 |
| ignoring a late `Unreachable` | 2.4 / 11 | 5.6 / 10 | **21.8 / 83** | 1.1 / 4 | 1.3 / 6 | 2.4 | 11.9 |
| `Search` | 2.0 / 8 | 4.7 / 8 | 5.4 / 17 | 1.1 / 4 | 1.6 / 6 | **56.7** | 11.9 |
| searching before the horizon | 2.0 / 8 | 4.6 / 9 | 5.3 / 16 | 1.1 / 4 | 1.6 / 6 | **21.6** | 11.9 |
| restarting the backoff at a search's result | **5.2 / 11** | 3.7 / 10 | 6.8 / 20 | 1.1 / 4 | 1.6 / 6 | **19.8** | 11.9 |
| the 667 ms bound | 2.9 / 9 | 4.6 / 11 | 5.3 / 17 | 1.1 / 4 | 1.1 / 6 | **3.3** | 8.9 |
| `ConnectLimiter` | 2.4 / 11 | 4.1 / 10 | 6.7 / 20 | 1.1 / 4 | 1.3 / 6 | 2.4 | **149.8, 28 flows lost** |
| waiting while the gateway is heard or the peer moves | **3.9 / 14** | **6.1 / 11** | 7.6 / 21 | 1.2 / 4 | 1.4 / 6 | 2.2 | **17.0** |
| `GatewayHealth`'s probes | 2.0 / 11 | 3.9 / 10 | 5.4 / 16 | 1.2 / 4 | 1.2 / 6 | 2.4 | **16.9** |
| the host's queue delay | 2.2 / 11 | 4.1 / 10 | 6.4 / 19 | 1.1 / 4 | 1.2 / 6 | 2.4 | 15.3 |
| `ResendBudget` | 2.4 / 11 | 5.5 / 11 | 6.9 / 21 | 1.4 / 5 | 1.6 / 7 | 2.2 | 7.5 |
| counting TCP's retransmission as a resend | 2.0 / 12 | 3.7 / 11 | 6.1 / 18 | 1.1 / 4 | 1.1 / 6 | 2.3 | 12.3 |
| the longer timeout after a handshake | 2.1 / 11 | 3.3 / 10 | 5.4 / 17 | 1.1 / 4 | 1.8 / 6 | 2.1 | 11.9 |

- Every row passed the same 2,000 seeds, so seeds do not protect these rules. The congestion tests do.
- The last two rows and `ResendBudget` looked removable. [Other cases](#an-attempt-to-shrink-the-agents-half) showed what they gain.
- The horizon and the early search pull in opposite directions: without the horizon, the tail halves and overload costs up to eight times the packets.

## An attempt to shrink the agent's half

The aim was 1,500 lines for both halves. Each row is a local edit of `3063189`, in storms 20 times shorter than their floor (longest stall in floors) and in the lasting overloads. Each cell is one run.

| without | result | decision |
|---|---|---|
| following the gateway of a `Queued`; postponing a search after `Unreachable` | no loss in nine storms; with the next row, 1 of 100,000 seeds failed, which was the usual rate | removed in `a3c5e7c` |
| separate factors for a hold time (2.5), its age (1.5) and a deferral (3) | no loss in 14 storms | all are 2 since `a3c5e7c` |
| the longer timeout after a handshake | busy links: 9,200 recoveries for 6,900; overloaded backends: 44,000 connections for 48,000 (with the next two rows, which cost no connection) | kept |
| counting TCP's retransmission as a resend | one more copy behind routers in the first 500 ms, which `anycast_resends` detects | kept |
| passing TCP's first retransmission behind routers | the same test; the resend that follows the routers' detection comes at 315 ms in place of 200 | kept |
| `ResendBudget` | overloaded host 7.5 s for 11.9, but its full link 4.6 s for 3.2, and shallow links 5.6 floors for 3.9 | kept, with the fix below; the TUN benchmark was not run without it |
| a later search once a gateway was heard during the wait | a flow that needs one gateway for each direction times out | kept |
| expediting a flow whose gateway was not heard during the wait | the last survivor of 40 takes 16.7 s | kept |
| resending a reply when a duplicate arrives through another gateway | no loss in the storms, but none of them kills a gateway between request and reply | kept |

So about 20 lines could go. Naming the factors, two new structs and later fixes added more: the agent's half grew from 1,671 to 1,742 lines.
Most of it is not backoff but steering: one-way partitions, gateways that start or drain, forged SYNs, NATs and plain peers, none of which the prototype had. Reaching 1,500 means giving up some of those.

**The budget's cost was a bug.** An overloaded host still hears its dead gateway, through its own queue, so the first timeout took a token. The deferred flow was then not moved when the gateway became suspected,
and stayed there for 8 s. Moving it cut the longest stall from 11.9 to 7.7 s.

## The tail under loss

On VMs, 2 of 375,000 flows missed P4 under 5% loss, by 56 and 79 ms. `15c7da1` had not cured that: a model with four gateways, a horizon of at least 1 s and a tenth of the round trips lost still had such flows.
Their third resend fell just after 1 s, where the 667 ms bound ended, so the fourth came a horizon later. That fits the misses on the VMs, whose traces were not kept.

| the bound lasts | stalls over 2 s among 384,000 (four seeds), 50 ms of jitter | 150 ms of jitter |
|---|---|---|
| 1 s | 2, up to 3.2 s | 30, up to 4.0 s |
| **1.25 s** (`37bf176`) | 0, up to 1.9 s | 16, up to 2.5 s |

1.33 s also gives about a fifth of the flows on a fast path a sixth copy, and raised the p99 of one routed storm from 1.6 to 2.1 floors. Five transmissions can still all be lost, so P4 keeps its assumption about loss.

That was not enough on [VMs](real-machines.md#with-the-new-failover), where one flow still missed P4, so `1750912` lets a busy host skip 20 backoffs a second. That is a trade-off, by one run of each model at it and at its parent:

| lasting overload | longest stall, s | completed connections | recoveries |
|---|---|---|---|
| an outside host's CPU | 11.1 for 7.8 | 80,700 for 87,000 | 31,200 for 16,300 |
| an outside host's link | 3.9 for 3.2 | 28,100 for 30,000 | 16,900 for 9,500 |

With two gateways a search was a single round, and one lost probe cost 2 s. `storm-two-cores` with XDP missed P4 in 3 of 14 runs, only when its port dropped datagrams. A list of up to three is now probed twice.
One more resend before 2 s would not do: it is the dead gateway's turn.

## Why storms miss the targets

Traces of the slowest flows (at `3063189`, without the two rules about TCP's retransmission) show three causes.

- **Packets.** A device cannot tell a full link from a dead gateway until something answers. It sends four copies and a round of probes in 1.5 s, so with its ACK and the response it exceeds 7 before any backoff begins.
- **Shallow queues.** Those copies are dropped, and the next ones follow at about 4 and 12 s. With four gateways, one of them returns to the dead gateway, which costs the slowest flows 8 s.
- **Deep queues.** The early copies alone fill the links for a floor. Leases lapse, `Queued` and `Unreachable` fill the other direction for 10 s, and few queries are sent, probably because the late answers close the windows.
  The slowest flows then wait in a gateway's queue until 31 s, although the links are half idle from 18 s.

These rules were tried, each as a local edit. None brings a row within its targets, so none is in.

| rule | shallow, steered (3.9 floors) | deep, steered (6.4) | deep, routed (8.6) |
|---|---|---|---|
| wait once the silence in place of twice | 3.9 | 6.7 | 9.0 |
| jitter of two thirds | 4.4 | 7.1 | 9.1 |
| resend twice through a gateway that is heard | 4.0 | 6.2 | 8.6 |
| a late `Queued` is a sample of the queue delay | 4.4 | 5.0 | 7.3 |
| skip the first gateway for two horizons, and no restart of the backoff after `Queued` | 3.1 | 10.9 | 8.7 |
| the same, with intervals of up to 20 s | 5.2 | 10.1 | 8.2 |
| the third to fifth together, with the first removal above and without either rule about TCP's retransmission | 3.1 | 4.8 | 6.9 |

The dead gateway absorbs a quarter of the copies, so avoiding it lengthens a deep queue. Deep storms are also chaotic: unrelated edits move the steered one between 5 and 8 floors.

## An unloaded failover

The time from a write until its delivery, in ms, just after the flow's gateway is killed. One host with the default configuration and 40 gateways, in the simulator; the median of seven runs.

| latency of a hop | opener sends: `a584a08` | `a3c5e7c` | acceptor sends: `a584a08` | `a3c5e7c` |
|---|---|---|---|---|
| 0.1 ms | 36 | 36 | 63 | 59 |
| 5 ms | 89 | 85 | 111 | 108 |
| 25 ms | 306 | 285 | 311 | 308 |

With two gateways or 40 flows, 15 of the other 18 cases are as fast or faster too. Three, with both, are 1 to 3 ms slower.

## A device's memory and DNS

`cargo test -p pumice-sim --test device_memory -- --nocapture` counts the heap that dropping a stack frees, after a failover among 40 gateways. An emulated device takes 1,070 bytes when the tables are full (4,000 devices),
and 1,920 just after they have doubled (4,200), nearly half of which is then never touched. A real host's whole stack takes 14.9 kB, against the 77 kB reported for `a584a08`.

A lookup of the seeds' names at each list refresh would have needed no wake-up of its own, but an estimated 5 MB a month. Seeds matter only when the list fails, so an outside endpoint looks them up after a timeout, or while a seed is not a usable gateway.
With a `resolve_interval` of 1 s, an idle `pumice connect` made no lookup in 10 s. When its only gateway was replaced at another address under the same name, its next message took 51 ms (one run).
The library and the TUN agent share that rule as `LookupTrigger`. The library applies it after its timers, and the TUN agent in its tick, outside the packet threads.
With a `resolve_interval` of 100 ms, an idle `pumice agent` makes no lookup in 2 s, and still finds a gateway at a new address (`cargo test -p pumice-cli --test tun dns`).

## An idle TUN agent

The agent's maintenance task ran a tick every 50 ms, to check its threads, sockets, routes, address and offers. A tick now needs a cause: an update of the bridge (any packet or timer), a netlink notification, a changed offer, a signal,
an exiting thread or a deadline. The deadlines are the next socket check, a deferred address check, the retry of a failed repair or write, and a DNS lookup while the seeds may be stale. Ticks stay 50 ms apart, and a drain still ticks periodically.
A request from every update was chosen over one from each relevant state change, since a forgotten change would go unnoticed until the next packet. It costs up to three ticks for an isolated exchange.

The figures are the context switches of all threads (`/proc/PID/task/*/status`) in 60 s, from 15 s after the start: release builds, one gateway, network namespaces, three runs of each build, all at the same time.

| build | outside, no flow | outside, one idle flow | backend, one idle flow |
|---|---|---|---|
| periodic tick | 2,148 to 2,157 | 2,128 to 2,157 | 2,434 to 2,472 |
| ticks on demand | 66 | 72 to 75 | 735 to 738 |
| and a log rate limiter that waits for a line | 6 | 13 to 16 | 670 to 682 |

The guess that the tick was the only periodic wake-up was wrong. `cargo test -p pumice-cli --test tun idle::` waits for 2.5 s without a context switch, and still failed: the log's rate limiter woke every second, in every command.
`strace` shows what remains: the kernel's router solicitations on the new device, the agent's own timers, and socket checks. Tokio's timer wheel wakes up to three times for one long sleep.

A repair follows its notification after 20 ms. An immediate one could run between the changes of one `ip` command, and leave the rest for the next repair, 200 ms later.
In ten runs each, a deleted rule was back after 21 to 29 ms (8 to 51 ms before), and SIGTERM ended an idle agent after 327 to 352 ms (342 to 407 ms before).

## What each rule gained when it was added

These rows have different baselines.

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
- **Finding a survivor ends the tail.** `a6b1803` searches after 1 s, with at most 11 probes. On 62 VMs, 3 of 4.2 million flows still missed P4, with up to 6.6 s, and the lossless model showed nothing.
  With 1% loss it did: a device kept its backoff after the search, so one lost datagram cost 3 s, and the next attempt, which ignores health, 6 s more. `15c7da1` restarts the backoff, and the model's longest
  recovery fell from 9.5 to 1.9 s. The next run on VMs had 1.8 s.
- **A SYN can restart its backoff too.** At twice the gateways' capacity, completed connections then fell from 47,600 to 23,700, and 40,800 timed out. Only established flows restart.
- **Answered resends return enough tokens.** In `a6b1803` nothing else resumed a deferred flow. A host with a few flows then waited beside a working gateway, which failed about 45 of 2 million seeds,
  and probably delayed a message after a partition and two under 5% loss. Now every answer and a timer return tokens, and a host with at most 64 flows needs none.
- **`Unreachable` means that another gateway is better.** A link queue of 2 s lapses the leases at all of them. Each report cancelled the wait after `Queued`, and the resends kept the queue for 101 s.
  Ignoring late reports gives 30 s. Also taking a late `Queued` as a sample of the queue delay gave 21 s, but it would lengthen the timeouts of a flow that has only met a slow backend, so it is not in.
- **A busy host that hears answers can resend every 250 ms.** With a tenth of the round trips lost, the longest of 30,000 stalls fell from 1.3 to 1.1 s. But an overloaded host hears answers too: behind a full link its longest stall
  rose from 3.2 to 13.4 s, and it completed 24,600 connections in place of 30,300. Five narrower conditions all failed that test, so none was committed.

## Stalls over the floor

[Performance](earlier-measurements.md#simulated-storms) has the current table, in which no run loses a flow. This one precedes `a6b1803`, which also changed the model, so the two differ by more than the agent.
The current table has a measured floor for each case. The bisection once gave 0.1 s for an outside host, because stalls do not grow within a very short burst; it now also requires a p99 under 3 s.
A limit on the median failed: three hosts of four have no queue, and with four gateways of six dead the median is high without one.
With those floors `3063189` misses a stall target in 10 runs and the packet target in 28, and `9af06dc` in 11 and 28, so the changes between them gain nothing here. The further miss is backends that send first:
its p99 is 2.2 floors, and 1.2 to 1.7 if any one of three changes is undone, or all three. At `1750912` it is within the targets again, and the counts are 10 and 28.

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

Its floors were measured at `e1e7c95`. `cargo test -p pumice-sim --test simulation print_stalls_over_floor -- --ignored --nocapture` prints every run.

## Unsolved

- The [stall and packet targets](#why-storms-miss-the-targets), and the [size](#an-attempt-to-shrink-the-agents-half): 2,610 lines at `1750912` (2,030 without comments and blank lines) and 39 named constants, without tests, discovery and sequence tracking.
  The targets were 1,500 and 30, and some factors are still unnamed.
- In a simulated lasting overload, established flows miss P4 when a gateway dies: the storm comes on top of a full resource, and a datagram that a full socket drops costs up to a horizon. A SYN that is dropped unread waits 71 s.
  An opener cannot tell that from an outage, which its connect must survive.
- When every process lacks CPU, resends multiplied at `5f55465`: at a load average of 65 on 32 cores, a storm of 75,000 flows cost 80 packets a flow and stalled for 11 s. That was not measured again.
- An idle TUN agent with a credential still has [11 context switches a second](#an-idle-tun-agent). Each heartbeat causes ticks, and it polls its credential file every 2 s and its service names every second.
- The lab's endpoints grow by 2.7 kB for each device (peak resident set with 20,000 and 220,000 devices, 40 gateways), which includes the backend's end and the generator.
