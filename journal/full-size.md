# Reaching for full size

## The problem

`full-size` asks for 13 million flows, 400,000 connections a second and a 300,000-flow storm on 40 gateways. A short connection is 7 packets, so each gateway passes about 80,000 datagrams a
second each way. The first bare UDP test, between two VMs, gave 135,000 each way, and I planned on that. It was the wrong test: with 108 peers a VM passes about 75,000, and one in nine passes half to three quarters of that.
The tunnel is one thread, so larger VMs do not help. The current figures are in `docs/performance.md`.

## Before congestion control: every run, in order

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

### Options for the full rate, then

| option | result |
|---|---|
| `shared_hosts` | Not measured: its one run was lost to the heartbeat bug. By arithmetic it bundles little. 48 hosts and 80 workers leave 375 packets a second for each pair, and the 3,000 backends cannot bundle at all. |
| Larger VMs | Two 8-core VMs passed no more than two 4-core ones. |
| **Twice the gateways** | Chosen. It keeps separate devices, and halves each VM's datagrams. |

## With congestion control: every run, in order

The runs above led to [congestion control](congestion-control.md). This time there were 135 core-hours, a quarter of what they had cost, so I looked for the smallest VMs that would do. Every VM run has a verdict.

| run | result | cause, and what followed |
|---|---|---|
| 4 gateways on 2-core VMs, rising rates | Shared hosts: 17,000 connections/s a gateway. Separate devices: 9,000, and collapse at 11,000, still without congestion control | I concluded that 2 cores suffice. **That repeated the first mistake:** these VMs had a dozen peers. |
| `tenth-size` | **Failed** P1 for 175,644 flows | [A worker's backlog was not reported](bugs/unreported-worker-backlog.md). Its two device VMs were saturated too. |
| a tenth of `zone-loss` | Drained in 125 s; with that fix, in 15 s | |
| `tenth-size` again | No P1; failed P4 and P5; 90% refused | An opener repeats its SYN inside the standing queue, and gets 2.5 refusals. |
| `cold-join` | Ready in 200 ms; 4.1% of a core | [The cost of heartbeats](heartbeat-cost.md). |
| `real-faults`, twice | Passed | The first found [a refusal after a partition](bugs/refusal-after-a-partition.md). |
| `full-size-shared` 1, on 134 VMs with 2 cores | **Failed** P1 for 1,082,274 flows | With 137 peers these VMs passed 37,000 datagrams/s, and the best 42 from 44,000. I had that figure before the run, but the run was in the same batch of commands. It cost 32 core-hours with its start. |
| `full-size-shared` 2, on 140 larger VMs | **Failed** P1 for 965,178 flows | One 2-core device host, whose process got about a third of a core beside the tunnel. It fell behind at about 45 s and never caught up. I did not check that every broken flow was its own. |
| `full-size-shared` 3, the same VMs with roles swapped | 13.07 million flows and 399,961 connections/s; valid; **failed** P4 for 6 flows | The storm is 1.2 to 1.9 s of the spare datagram rate, so its tail touches 2 s. |
| `zone-loss-small`, with real power loss | No flow lost; 95% drained in 11.6 s; failed P4 | At 15% of the size, like the next two: the three runs above had used the budget. |
| `full-size-modulo-small` | Passed; recovery max 87 ms | The flows send over 70 s, which the links can carry. I lengthened the unrun full scenario from 30 s for 40 gateways. |
| `full-size-half-small` | Passed; stall max 652 ms | |

The scenario did not change between the three full runs; only the machines did.

### On one machine

All have 40 gateways and 3,000 backends on 16 cores, while other work ran on the other 16.

| flows a second | backend threads | result |
|---|---|---|
| 84,000 | 10 | 1.26 million flows; failed P4 for 15,381; before congestion control |
| 70,000 | 10 | Collapsed; stopped. Gateways sent 14 million challenges and 13 million queries. The machine's load average reached 76. |
| 70,000, with stale nonces counting as congestion | 10 | Passed, with 1.44 million flows. The machine was quieter and nothing was shed, so this does not test that rule. |
| 110,000, the same build | 4 | Collapsed; stopped. 15 million packets met a lapsed lease. |
| 101,000, with shared hosts, toward 12.6 million | 20 | Collapsed at 1.7 million flows; stopped at the limit of four minutes |
| `ecmp-modulo`, 40,000 | 6 | Passed, with 1 million flows |

I chose the last rate to fit the time that I had, from the VMs' CPU figures, and not from a rate that this machine had sustained. In the profiles nothing grows faster than the load: over half is the kernel, and no function of ours has more than 6% of its role.
The fixed cost is the heartbeats, gateways times endpoints.

With all 32 cores idle and 50,000 flows a second, 12.6 million open without trouble. Each ran once:

| run | build | result |
|---|---|---|
| `one-machine` | `62f9475` | Failed P4 for 24,040 flows and P5 for 16; recovery max 3,420 ms; 737,000 recoveries |
| the same | with shedding at endpoints | Failed P4 for 3,371 and P5 for 2; 2,609 ms; 595,000 recoveries |
| `one-machine-zone-loss` | `53fe5e2` | Collapsed; stopped 220 s after the loss, when the devices' process had 52 GB. Each of its 13 threads may queue 1 GiB of input, which is minutes of work, and a separate device cannot know that. I also compiled beside it, at low priority. |

### Changes to the lab

- **Shared hosts did not bundle.** A thread woke every millisecond, and at once if a flow had become due meanwhile, so a turn had about one packet for each of 80 workers. It now sleeps 50 µs a worker. With one worker a gateway and 18 hosts, a host
  sends about 85,000 packets a second in 19,000 datagrams. I have no figure for the sleep alone.
- **A burst lost the share of any backend that restarted during it.** That was the 28 missing flows, most likely, and it would have made every run of `full-size` invalid, since a restart coincides with its storm. A test reproduces it.
  Such an endpoint now publishes no matches.

## With overload control at endpoints: every run

Two scenarios ran once more at `53fe5e2`, where endpoints shed connections and outside SYNs have their own socket. The VMs had the same sizes and roles as before, but were other machines, so **neither pair separates the code from the machines**.
With [the run of `real-faults`](real-machines.md#with-overload-control-at-endpoints) they cost 6.7 core-hours. P1, P2, P3 and P6 held in all.

| `tenth-size` | before | `53fe5e2` |
|---|---|---|
| verdict | **failed** P4 for 95,587 flows and P5 for 624; invalid | **failed** P4 for 568 flows; invalid |
| connections refused after the kill | 1,073,798, or 89% | 136,069, or 11% |
| last refusal, after the kill | 37 s | 10 s, when the fourth gateway joined |
| recovery p50 / max | 1.2 / 36 s | 0.18 / 5.0 s |
| connect p99 / max | 1.7 / 89 s | 2.4 / 46 s |
| datagrams a second into each survivor, 2 to 9 s after the kill | 68,000, 70,000 and 74,000 | 69,000, 72,000 and 102,000 |

Before, the refusals outlasted their cause. Now the full rate returned with the fourth gateway, and held through the drain of another. One survivor passed far more than any did before, which may be part of the gain.

| `zone-loss-small`, with real power loss | `8a788f8` | `53fe5e2` |
|---|---|---|
| verdict | **failed** P4 for 401,634 flows; valid | **failed** P4 for 414,582 flows; valid |
| 95% of the burst is done after | 11.6 s | 15.5 s |
| stall p50 / p99 / max | 3.6 / 15 / 41 s | 5.0 / 21 / 50 s |
| connections refused; the last, after the loss | 30,221; 12 s | 50,886; 32 s |
| packets that met a lapsed lease | 1.1 million | 1.6 million |
| datagrams a second into the median survivor, during the drain | about 140,000 | about 120,000 |

**This run is worse in every row.** The lower datagram rate accounts for about half of the longer drain, if it is the machines' and not the code's; I ran no bare UDP test on them. The refusals have a thin tail: 515 came more than 19 s after the loss, when the links were no longer full.
I suspect endpoints that were still shedding, but did not check.

## With the trunk: every run

The [trunk](trunk.md) removed the VMs' datagram limit. Devices are separate, and gateways use XDP unless a row says otherwise. Times are milliseconds. No flow was lost unless a row names P1.

| run | commit | verdict | refused | stall p50 / p99.9 / max | recovery max | cause, and what followed |
|---|---|---|---|---|---|---|
| `tenth-size` | `98a500d` | passed | 0 | 134 / 236 / 579 | 388 | |
| `full-size` | `98a500d` | passed | 0 | 142 / 508 / 723 | 550 | With the old failover, and one address for all devices of a shard. |
| 5 gateways beyond their limit, twice | `98a500d`, `12c0da6` | collapsed; the second **failed** P1 for 9 flows and P4 for 16 | | | | The lab's real-time NAPI thread starved the worker: see the [trunk](trunk.md#what-went-wrong). |
| `zone-loss` | `e1e7c95` | void | | | | Three VMs had Linux 6.18, whose verifier refused the XDP program. Fixed in `94f74c6`. |
| `zone-loss` | after `457f042` | **failed** P4 for 71,684 | 0 | 154 / 4,129 / 18,881 | 13,136 | A device tried one gateway for each doubling wait, and did not answer through the gateway that had reached it. |
| `full-size` on sockets | the same | **failed** P4 for 1 | 71 | 96 / 430 / 3,252 | 3,232 | Every idle device probed the two added gateways. Fixed in `413e2da`. |
| `full-size` on 16 one-core gateways | `94f74c6` | **failed** P4 for 3; invalid | 21.6 million | 45 / 1,204 / 2,601 | 1,563 | They established 297,237 connections a second. |
| `tenth-size`, a device host with a fifth of a core | `94f74c6` | **failed**: 307,072 violations of P1, and 69,266 of P4 | | | | [A fault of the lab](bugs/starved-device-shard.md). |
| the same, with 57% of the CPU that it needs | `24490f7` | passed | 0 | 159 / 14,672 / 14,672 | 400 | |
| `tenth-size`, a backend host with 29% | `24490f7` | **failed** P4 for 288; invalid | 35,253 | 231 / 2,146 / 2,240 | 2,220 | The other backend host recorded no violation. The openers' were not attributed to a host. |
| `full-size-modulo` | `150ba5e` | passed | 0 | 55 / 231 / 682 | 662 | |
| `zone-loss` | `413e2da` | **failed** P4 for 2,594 | 0 | 168 / 2,458 / 18,780 | 7,229 | [The search](#why-zone-loss-fails). One connection took 55 s to open. |
| `full-size` | `413e2da` | passed | 0 | 73 / 315 / 823 | 319 | The storm's longest stall was 683. The 823 came 140 s later. |
| `full-size` on 30 one-core gateways | `413e2da` | passed | 1,137 | 51 / 358 / 659 | 316 | |
| `full-size` on sockets | `413e2da` | passed | 0 | 88 / 424 / 698 | 385 | |
| `full-size`, a backend host limited to 2 cores | `413e2da` | passed | 0 | 82 / 475 / 660 | 559 | It had used 2.5 on average. |
| `full-size`, a device host limited to 1 core | `413e2da` | **failed** P1 for 6,512 | 0 | 91 / 12,845 / 13,236 | 1,151 | It had used 2.1. It fell 160 s behind its schedule, and was still opening connections when the run ended. All 6,512 are short ones, and those listed were in progress then. Every long flow answered the sweep. |
| `full-size`, on three sets of VMs at once | `47540fe` | passed | 0 | 75 / 320 / 663 | 375 | |
| | | passed | 0 | 76 / 356 / 690 | 569 | |
| | | passed | 0 | 102 / 371 / 720 | 472 | The trunk lost 120 datagrams. |
| `zone-loss`, on the same three | `47540fe` | **failed** P4 for 306 | 0 | 175 / 2,458 / 18,780 | 10,421 | Power failed between 0.6 s before and 0.3 s after the declared time. |
| | | **failed** P4 for 2,104 | 0 | 185 / 2,507 / 18,791 | 11,595 | |
| | | **failed** P4 for 3,071 | 0 | 177 / 2,638 / 18,777 | 11,574 | |

Six more starts were void, because their start time had passed before the files reached the VMs. Two short runs only recorded the profiles below.

### Why `zone-loss` fails

The survivors are not saturated, and no frame is lost. A device knows nothing about the other gateways, and tries one for each timeout. Each is dead with probability 0.35, so the worst of 4.2 million flows needs about 14 tries.
A device probes several gateways at once only at the horizon. An earlier search made an overload sustain itself in the simulator. SYNs have the same tail, with doubling waits.
This is inferred from the code and the tail's shape. It does not explain why the longest stall is 18.8 to 18.9 s in all five runs, which suggests a fixed timer.

### Capacity

`scenarios/capacity.toml` at `24490f7`, with 75 backends for each one-core gateway. All four runs passed.

| gateways | highest step with no refusal, for each | most connections a second in one step | for each |
|---|---|---|---|
| 5 | 35,000 | 179,600 | 35,900 |
| 10 | 25,000 | 317,700 | 31,800 |
| 20 | 20,000 | 500,800 | 25,000 |
| 40 | 15,000 | 821,400 | 20,500 |

| share of a gateway's core, at 20,000 to 24,000 connections a second | 5 gateways, 375 backends | 35 gateways, 3,000 backends (two VMs) |
|---|---|---|
| worker | 28% | 48%, 50% |
| NAPI thread and XDP program | 17% | 26%, 29% |
| controller | 2% | 7%, 8% |
| the VM's own network driver, for the trunk | 2% | 11%, 11% |

No function of the worker has more than 4%. The controller's share is heartbeats, and the driver's is the test bed's. The first two rows are not explained: the VMs differ, and so does the number of backends whose state must stay in the processor's cache.

## With the early search: every run

All use the trunk, and VMs whose memory was written once before the run. *Steal* is the share of a VM's time in which its cores were runnable and its host ran something else.

| run | commit | verdict | refused | stall p50 / p99.9 / max | recovery max | cause, and what followed |
|---|---|---|---|---|---|---|
| `tenth-size`, twice | `cc45dc8` | passed | | 134 / 297 / 384; 139 / 251 / 373 | 282; 180 | The longest stalls fit one inflated round-trip sample at the open. A flow now takes the lesser of its first two samples. |
| `zone-loss`, by SIGKILL | `affd2a5` with the change of `a6b1803` | **failed** P4 for 3 | 0 | 136 / not kept / 7,775 | 6,646 | The early search left 3 of the earlier 306 to 3,071. |
| `full-size` | the same | void | | | | The VMs were released before its summaries were fetched. |
| `full-size` | `a6b1803` | **failed** P4 for 297,676 and P5 for 6,709 | 174,501 | 159 / 942 / 2,996 | 2,976 | One backend VM ran for 644 CPU-seconds and waited 2,054 for its host, and two more waited almost as long as they ran. The listed violations are all in the sweep, which asks for 900,000 exchanges a second. Later runs measure steal first, and leave out the worst VMs. |
| `full-size`, a device host limited to 1 core | `a6b1803` | P1 held; **failed** P4 for 640,866 and P5 for 21; invalid | 0 | 97 / 24,904 / 46,611 | 26,279 | It had used 2 cores. Each of the 15,784 listed violations is a flow of that host, and the other seven device hosts recorded none. It fell 157 s behind, and left 3.1 million connections unopened. |
| `zone-loss`, by power loss 0.4 to 1.2 s before the declared time | `dbf1232` | passed | 0 | 141 / 1,827 / 3,043 | 1,826 | A flow now [restarts its backoff](failover.md#wrong-guesses) when its search finds a survivor. |
| `full-size` | `47b70b6` | passed | 0 | 62 / 289 / 811 | 791 | See below. |

### What sets the longest stall

The run at `47b70b6`, by the time at which each stall ended:

| seconds | cause | longest stall, ms |
|---|---|---|
| 130.0 to 130.5 | The storm. 99.99% of its flows had finished 0.4 s after the kill. | 337 |
| 240 to 264 | Probably two dead gateways in a row: the drained one had just exited, and an idle device still lists it and the killed one. A base timeout, 250 ms and a round trip add up to this. | 460 |
| 94, 144, 168, 170 and 289 | No fault. Short flows left a gateway that was late, and exchanges that stayed took up to 614 ms. The VMs waited 8,600 s for their hosts and ran for 43,200. | 811 |

So the target of 400 ms is met by the storm, and missed by a run. A shorter second interval would cure the middle row, but a gateway's `Queued` takes 200 ms, so every queued flow would resend first.

### Capacity, and a collapse beyond it

With 3,000 backends at every size, one run each at `cc45dc8` gave 27,900, 26,300, 23,600 and 19,800 connections a second for each of 5, 10, 20 and 40 gateways. Five gateways with 375 backends gave 34,600.
So about half of the earlier slope was the number of backends, whose state leaves the processor's cache. No function scans them.

I then guessed that 40 busy VMs simply share hosts. At `47b70b6`, eight separate clusters of five ran at once on the VMs of the cluster of 40. They reached 29,700 to 40,700 each (median 35,700), and the 40 reached 24,200, which refutes the guess.
But that control still differed in the test bed: a gateway had 3 endpoint VMs as peers in place of 24, and so an eighth of the trunk's datagrams. The VM's tunnel took 3% of its CPU time in place of 7 to 9.

Both sizes **collapsed** when they were offered more. The 40 fell to 5,900 each, and four of the small clusters to under 9,000.
[Refusing SYNs on arrival](../docs/development/architecture.md#failover-and-overload) cured it. At `882651b`, one run each on five gateways:

| limit | offered to each, in thousands a second | established | connect max, ms |
|---|---|---|---|
| the gateways | 20, 30, 40, 50, 60, 60, 60 | 19.7, 27.9, 32.2, 32.2, 32.9, 32.9, 32.1 | 479 |
| also one backend VM | 15, 20, 25, 30, 35, 40, 45 | 14.8, 19.7, 24.0, 28.3, 30.5, 31.9, 30.8 | 739 |

## Runs at `1750912`

Two sets of VMs ran side by side, with the trunk. No run violated a promise.

| run | refused | stall p50 / p99.9 / max | in the storm | recovery max | exchange with no fault, max | trunk's longest delay | CPU-seconds run; waited for the host |
|---|---|---|---|---|---|---|---|
| `full-size` | 0 | 65 / 676 / 1,043 | 422 | 1,022 | 899 | 509 | 42,400; 9,500 |
| | 0 | 95 / 516 / 795 | 705 | 733 | 643 | 248 | 41,700; 10,400 |
| | 0 | 79 / 619 / 1,212 | 337 | 1,034 | 1,064 | 1,504 | 41,800; 9,900 |
| the same on sockets | 0 | 100 / 467 / 1,012 | 673 | 991 | 746 | 255 | 44,500; 9,900 |
| the same on 30 one-core gateways | 121,395 | 77 / 447 / 729 | 409 | 709 | 729 | 1,515 | 34,100; 8,300 |
| `zone-loss`, by power loss | 0 | 136 / 1,827 / 3,735 | | 1,759 | 399 | 196 | 10,000; 3,600 |
| | 0 | 132 / 1,827 / 2,210 | | 1,708 | 538 | 1,186 | 10,000; 2,500 |
| | 0 | 134 / 1,819 / 3,198 | | 1,739 | 575 | 254 | 10,100; 4,000 |
| `full-size-modulo` | 0 | 53 / 194 / 349 | | 325 | 564 | 126 | 15,700; 5,300 |

- The tails of `full-size` are longer than at `47540fe` and `47b70b6`, and so are those of exchanges that met no fault. No run alternated the commits on one set of VMs, so the product's share of the difference is unknown.
- The 30 one-core gateways refused 1,137 connections at `413e2da`. The likely cause of the rise is that a gateway now refuses on arrival what it used to queue.
- In the one `zone-loss` whose time was kept, power failed between 0.6 s before and 0.1 s after the declared time.

**Capacity is linear once the test bed is the same.** Every small cluster now spread its endpoints over all 24 VMs, so that a gateway had the same peers and trunk datagrams at each size.

| gateways | clusters at once | highest step, in thousands of connections a second for each gateway | mean |
|---|---|---|---|
| 5 | 8 | 25.7, 25.2, 22.2, 24.9, 19.9, 23.5, 20.3, 15.6 | 22.2 |
| 10 | 4 | 26.3, 25.8, 22.2, 18.3 | 23.2 |
| 20 | 2 | 25.8, 21.3 | 23.5 |
| 40 | 1 | 23.5 | 23.5 |

The tunnel took 8 to 10% of a gateway's VM at both 5 and 40. So the earlier slope came from the backends' number and the trunk's datagrams, and not from the number of gateways.
The VMs were starved, for up to half as long as they ran, and the smaller sizes also had more endpoint processes on each. Beyond its limit, the cluster of 40 violated P4 for 7 flows (up to 3.8 s), and one of 5 for one flow.
A first attempt was void, because the summaries of eight VMs were too large to copy.

## Later runs

With the same test bed and columns. No run violated a promise.

| run | refused | stall p50 / p99.9 / max | recovery max | exchange with no fault, max | trunk's longest delay | CPU-seconds run; waited for the host |
|---|---|---|---|---|---|---|
| `full-size` at `101ad8f` | 0 | 122 / 565 / 1,260 | 1,031 | 728 | 422 | 54,900; 10,300 |
| the same at `0552c80` | 0 | 93 / 573 / 1,200 | 1,034 | 954 | 250 | 43,000; 13,000 |
