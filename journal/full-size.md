# Reaching for full size

## The problem

`full-size` asks for 13 million flows, 400,000 connections a second and a 300,000-flow storm on 40 gateways. A short connection is 7 packets, so each gateway passes about 80,000 datagrams a
second each way. The first bare UDP test, between two VMs, gave 135,000 each way, and I planned on that. It was the wrong test: with 108 peers a VM passes about 75,000, and one in nine passes half to three quarters of that.
The tunnel is one thread, so larger VMs do not help. The current figures are in `docs/performance.md`.

## Every run, in order

| run | result | cause, and what followed |
|---|---|---|
| `tenth-size`, 18 VMs | Collapsed with three gateways left, and stayed so | Resends had no backoff: [congestion collapse](bugs/congestion-collapse.md). |
| the same, with backoff and slightly shorter phases | 1.3 million flows and 40,000 connections/s; recovery max 678 ms, stall max 762 ms; **failed** P5 for 1,032 flows in the sweep | I had set the sweep above the network's capacity. The overload ended by itself. |
| `full-size`, 164 VMs | Collapsed as the short flows began; stopped | I blamed the gateways' VMs. The run after next suggests that a server's VM was at least part of it. |
| two `capacity` runs, one with `shared_hosts` | Backends never registered | Heartbeats multiplied: same bug file. |
| `capacity`, 5 to 40 gateways | 10,000 a gateway up to 20; 8,000 at 40 | |
| 80 gateways, 230 VMs, the ten slowest left out | Collapsed as the short flows began; stopped | One VM had the 25 busiest servers. The placement now spreads them. |
| `zone-loss`, with real power loss | Collapsed; stopped about 45 s later, still saturated | 21 million packets in 2 s is five times what 26 VMs pass. |
| 80 gateways again | Void | The tunnels were still delivering the previous run. One took 90 s to empty. Later runs use other ports and wait for idle links. |
| 80 gateways, storm in 200 ms | Steady at full rate for 25 s with 13 million flows, then **collapsed** at the storm; stopped | By estimate the storm queues 0.6 s at each gateway. Every exchange of the 400,000 a second then looks like a failure, resends, moves and probes. |
| 80 gateways, storm in 5 s, with the [widening search](bugs/slow-search.md) | 13.07 million flows and 399,979 connections/s; **failed** P5 for 3 flows; invalid by 28 flows | All three were on one device VM, within 0.1 s of the sweep. A stalled tunnel followed by the overload backoff would fit, but the next run had replaced the records. The 28 are probably flows of backends that restarted during the burst. |
| `zone-loss-slow`, with real power loss | Passed | Its burst is ten times as long as the target's. |
| `ecmp-modulo` on 40 gateways, with half of the endpoint VMs | Overloaded at the burst; stopped | The backends' VMs were at 100% of their cores. |
| `full-size-storm` and `cold-join` | Void | The power loss had also ended my queued commands on 14 VMs, so some gateways never started. |
| `cold-join` | Ready in 123 to 172 ms; an idle gateway uses 15% of a core | Not profiled. At 3,400 heartbeats a second that is 45 µs each, so I suspect a wake-up for every one. |
| `full-size-storm`: 40 gateways, 20,000 connections/s | **Collapsed** at the storm; stopped | Its first 15 s met the void run's backlog, but it was steady before the storm. Devices then sent five times as much as while opening, so the storm's own resends and probes suffice, even with the widening search. |

A stopped run has no verdict. I stopped them to keep time and machines for other runs; I expect that each would have failed.

## Options for the full rate

| option | result |
|---|---|
| `shared_hosts` | Not measured: its one run was lost to the heartbeat bug. By arithmetic it bundles little. 48 hosts and 80 workers leave 375 packets a second for each pair, and the 3,000 backends cannot bundle at all. |
| Larger VMs | Two 8-core VMs passed no more than two 4-core ones. |
| **Twice the gateways** | Chosen. It keeps separate devices, and halves each VM's datagrams. |

## What is still wrong

The design assumes that a slow path is rare, so that a false alarm costs one lookup. When a shared queue passes the silence timeout, every flow raises one at once, and that at least doubles the
packets of a connection. A network loaded above about half of its capacity then does not recover while the load lasts. Gateways should refuse new connections when
heartbeat round trips rise, as they do when their own sockets back up. That is not built.

That alone would not have saved the last run. A device cannot tell slow gateways from dead ones, so once the queue outlasts its search it probes all forty, and 300,000 devices doing so are
12 million datagrams. The search needs a cap that holds under overload, at the price of finding the last of 40 survivors more slowly.
