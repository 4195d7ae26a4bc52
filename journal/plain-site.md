# A site of plain devices, through the loss of gateways and of a zone

## The problem

The full size had passed only with agents at both ends, in one zone. `scenarios/plain-site.toml` has what a real site has: 12 million devices of which 82.5% are plain, three zones, unequal weights, one service with 1,500 backends, and a backend replaced each second.
Two gateways die with a storm each. Then come a configuration change, a rotation of the secret and ten restarts, and at last a zone dies.

## On one machine

The machine has 32 cores, and other work kept its load average between 100 and 170. A run got about 25 of them. Each row is one run.

| run | result | cause, and what followed |
|---|---|---|
| 40 XDP gateways and 3,300 endpoints on ten cores | Not registered after 70 s | [The lab's `fork`](#the-start-that-never-ended). With the fix they registered in 13 s. |
| `plain-site-quarter` | **Failed** P1 for 21,928 flows, P2 for 3, P4 for 2.3 million and P5 for 231; invalid | The machine was saturated from the first second of the 100,000 connections a second, before any fault, and the trunk dropped 2 million datagrams. No lost flow was reset for 115 s, because the cluster was younger than `holder_timeout`. The scenario now sets 45 s. |
| The quarter with 750,000 flows and 20,000 connections a second | **Failed** P4 for 7 flows with lwIP's timers | The emulated routers named a restarted gateway after 0.5 s, and it was ready after 0.97 s. A real one announces itself when it is ready, so the scenario now has `announcement_delay`. |
| 40 gateways and 3,300 endpoints, with 600,000 flows and 10,000 connections a second | Collapsed while the flows opened; **failed** P1, P4, P5 and P6; invalid | That topology takes 20 cores when it is almost idle: half for the trunk's 80 threads and the receive threads. |
| The quarter's topology with all 12 million flows, and 10,000 connections a second | No verdict: stopped after 300 s, at the end of the sweep | It opened 110,000 flows a second, went through every event, and reset 3.7 million lost plain flows with 130 million queries. One surviving gateway of five had 209 MiB. |

### The start that never ended

The first guess was a [collapse of retries](control-plane-scale.md#40-xdp-gateways-on-ten-cores). But the gateways' uptimes differed by 1 s each. The supervisor holds 32 MiB of `AF_XDP` memory for each gateway queue, the kernel pins it, and `fork` copies pinned pages at once: 1.3 GB for each process that it started.
With `MADV_DONTFORK`, 40 gateways start within 1 s. The veth's drops of 28% were not measured again.

The retries are real too, and are **not fixed**. On ten cores that start cost 14 probes and 14 challenges for each lease. With all the cores that it could get, the same topology did not recover from 5 s of 60,000 connections a second within the next 40 s, at 5,000 a second. Profiles and counters showed these loops:

| loop | evidence | state |
|---|---|---|
| A late endpoint gets eight challenges from each gateway | About 8.6 million, beside 4.8 million accepted heartbeats | [Bounded](starved-gateway.md#overloaded-registration) |
| Endpoints with late answers count as partially reachable, and each gateway names them to all | `get_leased` had half of the controllers' time, probably for the relay hints | [Bounded](starved-gateway.md#overloaded-registration) |
| A lookup repeats its queries while they wait in a queue | 11 million retries | [Fixed](#lost-flows-and-live-ones) |
| Placement scans every backend when most are overdue | A fifth of the workers' time | Bounded since |

That run was not repeated with the two fixes.

## The question for many machines

One machine carries either the flows, or the rate of a fifth of the quarter, or the topology, and no two of them. So it cannot say:

1. whether 40 gateways keep the promises through these events at 400,000 connections a second, where every lookup has the candidates of three zones and 1,500 backends;
2. how long the stalls and a zone's resets are when no gateway shares its cores with the load generator;
3. what a gateway then needs in CPU and memory.

The smallest cluster that has carried this load is that of [the last runs](storm-phases.md): 40 VMs of 4 cores and 22 of 8.

## On many machines

These are the first four runs of `plain-site`, and **none passed**. [Later ones](#runs-5-to-11) did. Each had new VMs, the trunk and a `sweep_rate` of 300,000. The restarts used the same binary, since version 0.3.1 has no zones. There were no UDP flows and no TUN agents, which the trunk cannot carry.
*Steal* is the time, in cores of a gateway's four, in which its VM's host ran something else: the median VM's during the restarts, and the worst VM's mean over the load. Times are p50 / p99.9 / longest, in ms. The runs cost 165 core-hours.

| | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| build, before its rebase | `9f5970df` | `c784e349`: paced lookups, and the first candidate by zone | `f63054ce`: weighted ranking | as 3, without the five worst of 45 gateway VMs |
| steal: median; worst | 0.36; 2.0 | 0.31; 1.1 | 0.86; 2.1 | 0.61; 2.2 |
| P1 | held | held | **40,274** | **64,029** |
| P4 | **171,424** | **4,102** | **442,452** | **217,172** |
| P2, P3, P5 and P6 | held | held | held | held |
| valid | yes | yes | no | no |
| connections refused, of 42.6 million | 54,390 | 0 | 432,207 | 49,916 |
| requests: Linux | 330 / 897 / 1,676 | 259 / 1,081 / 2,024 | | 307 / 1,114 / 2,034 |
| requests: lwIP | 1,081 / 1,860 / 3,099 | 1,057 / 1,999 / 3,210 | | 1,073 / 3,129 / 3,407 |
| requests: unaffected flows | 47 / 549 / 2,108 | 40 / 623 / 6,022 | 57 / 660 / 105,801 | 68 / 598 / 3,775 |
| pushes: Linux | 291 / 3,867 / 6,401 | 243 / 1,122 / 1,595 | | 307 / 7,242 / 9,441 |
| pushes: lwIP | 309 / 3,899 / 7,317 | 242 / 2,114 / 2,666 | | 322 / 7,307 / 8,063 |
| pushes: unaffected flows | 47 / 473 / 2,926 | 42 / 203 / 3,385 | | 71 / 684 / 7,804 |
| zone: live flows that miss | 623 / 52,691 / 53,256 | 67 / 7,176 / 25,344 | | 255 / 114,295 / 153,596 |
| zone: unaffected flows | 45 / 25,559 / 55,523 | 40 / 178 / 7,462 | | 58 / 52,691 / 108,264 |
| zone: wait for the reset | 3,015 / 63,963 / 77,363, of all resets | 3,670 / 15,532 / 27,833 | 9,568 / 120,006 / 120,006 | 10,158 / 120,022 / 120,022 |
| queries; RSTs, in millions | 66; 2.3 | 58; 2.1 | 126; 4.1 | 176; 6.4 |
| datagrams that the trunk lost | 113 | 248 | 74,241 | 140,795 |

In the third run the first storm never ended, so the report has one storm for all three events. The VMs differ between the runs, so no pair separates the code from the machines.

- **Run 1.** One gateway, which had lost 45% of its time, dropped 493,000 SYNs and kept a queue of lookups for 50 s. It had sent 42 queries for each reset.
- **Run 2.** The listed violations before the zone's loss are between 105 and 112 s, when one gateway lost 1.4 to 4 of its cores. After it, 1 to 2% of the live misses waited for seconds, while agents waited at most 678 ms.
  That build postponed a lookup after four candidates while the worker was busy, and [ranked other zones' backends without their weights](#lost-flows-and-live-ones). That these caused it is an inference: the next two runs were too noisy to show it.
- **Runs 3 and 4.** One gateway had less CPU than its share of the load: in run 3 from the first second of the full rate, and in run 4 from about 140 s. The trunk dropped its input for minutes, heartbeats and answers included, and the routers kept sending to it. In run 3 one client VM had lost 60% of its time too.
  The flows that timed out are probably theirs. The other gateways sent two to three times the queries and RSTs of the first runs. The likely cause is that an RST needs the agreement of the starved gateway, so that each retransmission started a lookup of its own. A regression in that build is not ruled out.
- **The stall target of 500 ms is missed** by one further retransmission. Unaffected flows had a p99.9 of 203 to 684 ms in the same seconds, and a Linux device's least stall is 224 ms.
- **One lost packet is a violation for lwIP.** Its first segment to a live gateway is already a retransmission, so the next follows after 2 s. The lab's TCP also keeps that timeout for the flow's next exchange.
- **Outbound flows look worse than they are.** The emulated routers hash a plain server's SYN-ACK apart from its later segments, so almost every such flow changes its gateway, costs a query and is held to P4.

`real-faults` passed with the third build, on nine VMs with the [earlier schedule](real-machines.md#with-overload-control-at-endpoints), 13 s later. Recovery took 18 / 1,532 / 1,934 ms, and none of 375,000 connections was refused.

## Lost flows and live ones

A lost flow must be denied by every candidate, about 30 with three zones. The scheduler paced only its first query, and with 2,000 backends no two queries share a datagram. So 400,000 lost flows took all the time of a slow gateway, and live flows queued behind them.

Two gateways with one core each reproduce it: 3,000 backends, 720,000 flows, and a burst over 4 s of which a third is lost and a third misses. That is several times the full size's load for each core. Each row is one run on the busy machine, where a core's speed varied by about 15%.

| design | burst | live stall p50 / longest, s | retries |
|---|---|---|---|
| No limit | 300,000 | 7.0 / 23.3 | 2.3 million |
| Slots beyond seven candidates, and one query for a postponed segment's copy | 300,000 | 4.0 / 7.4 | 575,000 |
| Slots beyond four candidates while busy, and no rule for copies | 300,000 | 5.0 / 26.1 | 1.1 million |
| No limit | 200,000 | 7.1 / 12.8 | 938,000 |
| The third row, and no retry within twice the gateway's own queue delay | 200,000 | 4.7 / 12.6 | 142,000 |
| That, with the rule for copies | 200,000 | 2.8 / 6.3 | 135,000 |
| That, with the slots limited even if searches succeed | 200,000 | 6.3 / 12.7 | 129,000 |

All of them violate P4, and those of 300,000 also P1, with a `user_timeout` of 22 s. The product has the second row and the rule for retries. In the simulator, 4 live flows wait where up to 167 did.

- A fixed 128 slots gained nothing in the simulator. Answers have priority, so a closed loop of searches fills the worker at any size. A busy worker now has four.
- Retries were limited to one for each candidate in 10 ms, which is no limit with 2,000 candidates.
- Skipping the round for a flow whose cached holder is evicted would not help: a zone's lost flows came through its own gateways, so no survivor has an entry.
- A gateway gives every backend of another zone the weight 1, and its lookups ranked them with that. They now use the weights from before the scaling.

## The question for a second cluster

Since those runs, a gateway agrees with a peer that only lacks leases, a saturated worker asks only each zone's best candidate, and the emulated routers name a restarted gateway when it is ready.
Each change was tested on two to six gateways. One machine still cannot carry this topology at its rate, so only many can say:

1. whether the promises hold at full size when every gateway has the cores that `docs/sizing.md` asks for;
2. if they do not, which gateway, machine and second each violation belongs to, which the earlier summaries could not tell.

A gateway needs three cores, and the trunk and the VM's tunnel took 1.3 more, so four were too few even without steal. The gateways' VMs therefore get six.

## Runs 5 to 11

**Two of the three runs of the last build passed.** The third violated P4 at one gateway, whose VM had lost half of its CPU. A further run did not fit the budget: these cost 306 core-hours.
The scenario, its checker and its limits did not change. All seven runs were valid, kept P1, P2, P3, P5 and P6, established 42.6 million connections and refused none.

The test bed differs from that of the first four runs:

- There were 40 gateway VMs of 6 cores, and 24 of 8 cores: ten for devices, eleven for backends and three for clients and servers. Each cluster started with 9 to 17 more, and lost those with the most steal in a 15 s load. That measurement predicts little, since steal moves between VMs within minutes.
- Runs 5 and 6 had a cluster each, and runs 7 to 11 shared one. Five of its VMs were replaced after run 7.
- **For runs 10 and 11 the gateways' VMs were ordered by their earlier steal.** The six best ran the restarted gateways that survive the zone, and the worst ran those that die. Survivors still lost up to 4.4 cores for single seconds.
- The trunk had `datagram_bytes = 32000` and a `batch_delay` of 4 ms, twice the default, to spare the VMs' tunnels. That adds to every latency, and helps a gateway's batching.
- A kill is a signal, and the restarts used the same binary. There are no UDP flows: the checker cannot judge a UDP flow whose backend dies, and one dies each second.

Each VM sampled `/proc` and its gateway's counters every second, and listed the records of its broken flows. Steal is in cores, as a mean from 90 to 166 s. Times are p50 / p99.9 / longest, in ms.

| | 5 | 6 | 7 | 8 | 9 | 10 | 11 |
|---|---|---|---|---|---|---|---|
| build | `e391780f` | about `a6880224` | `95649916` | as 7 | `4c305854`, before its rebase | as 9 | as 9 |
| gateways' steal: median; worst | 0.91; 2.6 | 0.38; 2.1 | 0.46; 3.3 | 0.52; 1.9 | 0.53; 2.2 | 0.53; 2.0 | 0.49; 2.2 |
| other VMs' steal: worst | 3.3 | 2.9 | 3.0 | 3.8 | 2.8 | 3.3 | 3.3 |
| flows that violated P4 | **675** | **10** | **6,711** | **179** | **473** | 0 | 0 |
| requests: Linux | 274 / 848 / 1,877 | 260 / 440 / 1,510 | 259 / 590 / 860 | 258 / 618 / 1,073 | 257 / 647 / 958 | 260 / 528 / 974 | 259 / 774 / 888 |
| requests: lwIP | 1,065 / 1,589 / 3,150 | 1,057 / 1,114 / 1,410 | 1,057 / 1,270 / 1,308 | 1,057 / 1,139 / 1,190 | 1,057 / 1,139 / 1,157 | 1,057 / 1,188 / 1,239 | 1,057 / 1,270 / 1,311 |
| requests: unaffected flows | 58 / 643 / 2,757 | 44 / 94 / 264 | 46 / 184 / 321 | 44 / 261 / 1,105 | 45 / 150 / 265 | 46 / 148 / 296 | 47 / 385 / 1,196 |
| pushes: Linux | 210 / 795 / 1,815 | 180 / 510 / 1,398 | 190 / 578 / 1,151 | 197 / 725 / 1,371 | 187 / 651 / 871 | 190 / 758 / 1,168 | 186 / 545 / 915 |
| pushes: lwIP | 210 / 2,097 / 2,216 | 180 / 2,097 / 2,136 | 191 / 2,097 / 2,167 | 198 / 2,114 / 2,207 | 188 / 2,114 / 2,147 | 190 / 2,114 / 2,161 | 187 / 2,089 / 2,167 |
| pushes: unaffected flows | 50 / 416 / 1,325 | 46 / 137 / 1,061 | 45 / 143 / 419 | 45 / 181 / 698 | 45 / 132 / 484 | 46 / 197 / 1,068 | 46 / 198 / 1,076 |
| zone: live flows that miss | 75 / 2,023 / 8,035 | 62 / 578 / 7,090 | 72 / 3,703 / 7,188 | 69 / 481 / 3,422 | 67 / 2,261 / 3,004 | 61 / 463 / 1,278 | 61 / 467 / 1,197 |
| zone: unaffected flows | 48 / 336 / 3,101 | 46 / 141 / 587 | 46 / 442 / 1,070 | 46 / 174 / 379 | 43 / 158 / 373 | 45 / 122 / 325 | 45 / 122 / 319 |
| zone: wait for the reset | 3,768 / 18,874 / 33,715 | 2,933 / 9,830 / 15,057 | 2,933 / 54,526 / 62,662 | 2,900 / 9,765 / 15,392 | 2,867 / 16,122 / 23,032 | 2,834 / 9,765 / 15,209 | 2,867 / 9,896 / 15,396 |
| datagrams that the trunk lost | 211 | 109 | 498 | 751 | 1,096 | 922 | 887 |

### The violations

| run | flows | where and when | cause |
|---|---|---|---|
| 5 | 262 | One gateway, mostly from 159 to 165 s | Its VM lost 3.3 to 4.6 of 6 cores, and the lab dropped up to 4,300 of its frames a second. |
| 5 | about 230 | Single gateways, for a second or two | Mostly VMs with much steal, and the lab's transmit ring, below. |
| 5 | 183 | The six restarted survivors, from 152 to 156 s | A late best candidate was never asked. |
| 5 | 5 | At 117.0 s | The renewal of credentials lost their segments. |
| 6 | 10 | Eight gateways, from 152 to 154 s | Their holders ranked too low. |
| 7 | 6,700 and 5 | Two gateways, from 151 to 155 s; 22 in the sweep | Their VMs lost 3.0 to 4.3 cores. |
| 7 | 6 | Four restarted survivors | Their holders ranked too low. |
| 8 | 178 | One gateway, from 130 to 132 s | Its VM lost 4.4 cores for six seconds, and the trunk dropped its input. |
| 8 | 1 | The same flow as in runs 6 and 7 | Its holder ranked too low. |
| 9 | 473 | One restarted survivor, from 153 to 155 s | Its VM lost 2.7 to 3.4 cores during the zone's burst. They waited at most 3.0 s. |

The lab keeps no trace of a lookup, so each cause in the product is an inference from the flows' records and the code. A test reproduces each one.

- **The lab's transmit ring** (`a6880224`). Gateways reported 81,000 failed sends, almost only in seconds with much steal. A veth's ring has 256 frames, and only the core that has sent first empties it. Frames of the XDP program were dropped there without a count.
  Gateways now send through TAP devices with 16,384 frames, and no send failed again. An adapter pays a system call for each frame: 0.27 to 0.30 of a core instead of 0.22. The adapter's limit was not measured again.
- **A late best candidate** (`56a0ddc8`). My first guess was that new backends outranked the holders. But 101 of the 183 flows were of the service that gets no new backend, and backends with little traffic were overrepresented.
  A lookup skips a late best candidate and asks it in a second pass. A saturated worker dropped the lookup before that pass, so the backend stayed late.
- **The renewal** (`89dc32ed`). A backend refused its former link token at once, while gateways sent it until the next heartbeat. These five lwIP flows had a timeout of 2 s from an earlier storm. A backend now accepts both tokens for 2 s.
- **New backends** (`95649916`). The first guess fitted run 6: each of the ten holders had a new backend in its zone and service. Such a backend no longer counts among the three best. It was not enough, and two of the ten flows failed again in run 7.
- **The polynomial** (`4c305854`). That the same flows failed showed a cause without chance. Nearly all had light backends in small services. Workers ranked with the XDP program's approximation of the logarithm, which puts the holder second for 21 of 20,000 flows among 17 backends. They now rank the remaining candidates exactly. No such flow failed in runs 9 to 11.

### The targets, in runs 10 and 11

- **A stall p99.9 of 500 ms with Linux's timers is missed:** 528 to 774 ms. The median of 259 ms is one retransmission. The tail follows the VMs: in run 11 a device host that lost 5.2 of its 8 cores in that second had 11,200 exchanges over 500 ms, and each other one at most 4,900, which is about its lwIP flows.
  Run 6, with the least steal, had 440 and 510 ms. No run was free of steal, so it is not shown that the target would then be met. The pushes' tail was not attributed to a VM.
- **lwIP's requests need one retransmission,** as intended. Of the pushes, over 0.1% take 2.1 s. Those are probably flows of the first storm, whose timeout the lab's TCP has left at 2 s.
- **A zone's resets** have a p99.9 of 9.9 s. The longest wait is 15.4 s against 15, and was not traced. Nor were the 18 to 22 s of the 290 flows that sent to a replaced backend in the first storm.
- **The configuration change, the rotation and ten restarts** violated nothing and refused nothing.

### What a gateway used

From `/proc`, for the 19 gateways that never restart, in runs 9 to 11. CPU is in cores, with the receive threads and without the trunk. It is the median gateway's.

| | TCP packets forwarded a second | CPU | two workers; receiving; control | resident memory |
|---|---|---|---|---|
| 112 to 150 s | 59,000 | 0.73 to 0.74 | 0.35; 0.32; 0.07 | 252 MiB |
| the 15 s after the zone's loss | 92,000 | 1.13 to 1.17 | 0.70; 0.37; 0.07 | 276 MiB |
| the highest second of any survivor | | 1.96 | one worker: 0.73 | 302 MiB |

The XDP tables take 12 MB more. The trunk and the VM's tunnel took 0.8 to 1.0 cores beside that.

## What remains

1. A gateway that has half of its CPU stolen delays flows beyond P4, and the routers keep sending to it. None broke in these runs. The first to suffer is a restarted gateway during a zone's loss, since all of its flows miss.
2. The first queries of lost flows still share a queue with live flows. [A later entry](starved-gateway.md) removes their retransmissions, and the delay of other gateways' resets.
3. At a renewal, gateways drop an endpoint's frames until its heartbeat arrives: 11,000 to 20,000 in a run. About 1,000 exchanges, mostly outbound, then take over 500 ms. A backend still refuses UDP packets with its former token. Both are known issues, with tests in `credential_renewal.rs`: if the heartbeat is 20 ms late, a push takes 201 ms and a datagram is lost.
4. When all 3,300 endpoints start at once, the gateways' sockets drop about 900,000 datagrams. All are registered before the load.
5. A third run that passes, on machines that keep their cores, with UDP flows and TUN agents.
