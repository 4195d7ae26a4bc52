# Measurements of development commits before 0.4.0

This was the performance page until [the release runs](release-0.4.0.md) replaced it. "Now" means the commit that each section names.

Each section names its commit and method. Earlier and failed runs are in the [journal](README.md).
In figures with `ecmp` steering from before `85559e0`, as those of `surge`, routers also chose the gateways of inside endpoints. These now choose their own.

## The storm

In `storm`, one of four gateways is killed, and 300,000 of its flows send within 200 ms, beside 40,000 new connections a second. The outside round trip is 20 ms. `storm-ecmp` adds routers, and `storm-nat` [NATs](#behind-nats).
In `push-storm`, backends push to 300,000 idle devices within 250 ms, behind routers, as one of five one-worker gateways dies. In `storm-one-core`, one core recovers 50,000 flows, and in `storm-one-core-overloaded` 150,000. In `storm-vanished`, a further tenth of the devices have lost power, and their backends keep pushing to them.

```sh
cargo build --release -p pumice-cli --features xdp
target/release/pumice lab run scenarios/storm.toml                # 32 cores, 45 s
target/release/pumice lab run scenarios/push-storm.toml --xdp     # as root
```

The runs are from 32-core EPYC VMs that also ran all endpoints. On a new VM, first write and delete 24 GB in `/dev/shm`, since untouched memory is slow.
A cell is median / worst of three runs, and of ten for `storm`, in milliseconds. Where 0.3.1 has a figure, the two builds ran alternately. See [the measures](../docs/development/lab.md#the-report), and every run [at `4f4ada0`](storm-targets.md) and [at `1a388bb`](one-scheduler.md#three-runs-beside-031).

| scenario | measure | 0.3.1 | now | at | target |
|---|---|---|---|---|---|
| `push-storm`† | recovery max | 2,872 / 3,879 | 1,366 / 1,547 | `1a388bb` | 1,500: met in the median |
| `push-storm --xdp`† | recovery max | 4,908 / 12,824 | 997 / 1,248 | `1a388bb` | 1,000: barely met in the median |
| `storm` | stall p99.9 | | 396 / 498 | `4f4ada0` | 350: **missed**. No run above 600: met |
| | gateway µs a flow | | 13.8 / 16.1 | | 10: **missed** |
| `storm-vanished` | stall p99.9 | | 522 / 533 | `4f4ada0` | within 20% of `storm`: **missed**, by 32% |
| `storm-ecmp` | stall p99.9 | | 602 / 619 | `4f4ada0` | 600: **missed** |
| `storm-nat` | stall p99.9 | 1,045 / 1,098 | 569 / 651 | `4f4ada0` | 650: met in the median |
| `storm-one-core --xdp`† | stall p99.9 | 274 / 285 | 270 / 367 | `1a388bb` | |
| `storm-one-core-overloaded --xdp` | stall p99.9 | 1,040 / 1,065 | **1,417 / 1,606** | `4f4ada0` | |
| `storm-one-core-overloaded`, one run | recovery max | | 2,014 | `4f4ada0` | P4: **violated** |

- That last run is the only one in these cells that violated a promise with the new code. The same burst on sockets needs about 2 s of its core.
- **Beyond one core's capacity, XDP recovers a third more slowly than in 0.3.1,** since each miss now passes [the scheduler](one-scheduler.md#what-it-costs). In two of 0.3.1's runs a late generator spread that burst.
- 0.3.1 stalled `storm` for 381 / 432 ms on another VM, so no gain is shown there.
- † The VM's host withheld 9 to 12% of the CPU time in each round of 0.3.1, and up to 16% in those of `1a388bb`, **so these rows overstate the gains.** In `push-storm`, much of the gain is that inside endpoints now choose their gateways. With XDP its generator ran 290 to 736 ms late.

### Other storms

These were last measured at `1750912`, before the present scheduler, in [three runs each](storm-runs.md#runs-at-1750912) on two such VMs: Zen 3, and Zen 5 with Linux 7.3. No flow was reset or lost a byte.
`storm-per-core` is a quarter of `storm` on a quarter of the gateway cores, so that the generator outruns XDP gateways.

| scenario | measure | Zen 3 | Zen 5 | target |
|---|---|---|---|---|
| `storm-one-survivor` | stall max | 559 / 574 | 385 / 392 | 400: met only on Zen 5 |
| `surge` | recovery max | 1,617 / 1,881 | | P4: held |
| `storm` beside 32 busy loops | recovery max | 2,027 / 2,102 | | P4: **violated** for 67 and 118 flows |
| `storm --xdp` | recovery max | 625 / 9,953† | | P4: **violated**† for 4,288 flows |
| `storm-two-cores --xdp` | recovery max | 1,692 / 19,919† | 1,388 / 1,637 | 900: **missed**. P4 **violated**† for 208,152 flows |
| `storm-per-core --xdp` | stall p99.9; max | 108 / 377†; 112 / 403† | 113 / 115; 134 / 137 | 150; 200: met, except † |
| its `-outbound` | the same | 126 / 139†; 159† / 176 | 100 / 121; 111 / 166 | met |
| its `-acceptor-first` | the same | 200 / 582†; 242 / 587† | 129 / 146; 143 / 162 | met only on Zen 5 |
| its `-hot-holder` (40% on one backend) | the same | 185 / 442†; 196 / 480† | 134 / 138; 153 / 171 | met only on Zen 5 |
| other flows, in those four | rise of their p99.9 | 14 / 101† | 8 / 15 | 25: met only on Zen 5 |

- † During this round the host withheld 19% of the VM's CPU time.
- Connections were refused beside the busy loops (4,720 to 17,582, so the lab marks those runs invalid), in `storm-two-cores` (215 to 7,370; 61,806†) and in `storm --xdp` (8,642†).
- In `storm --xdp` the generator is the limit, at 237 ms late (1,961†).

### Roofline

With unlimited CPU a flow stalls about 95 ms: one resend timeout and a round trip. The rest is the time by which the survivors' work exceeds the burst's 200 ms. [The profiles](storm-turns.md#profiles) are from Zen 5 and predate the present scheduler. The costs of `storm`, `storm-ecmp` and `storm-nat` are from `4f4ada0`.

| | floor, µs a flow | on Zen 3 | work for each core, beside new connections | profile |
|---|---|---|---|---|
| `storm`, 12 workers | 6.4, in system calls | 13.8 | 345 ms | 67% kernel, and no function above 3.2%. The VM is 90% busy. |
| `storm-one-survivor`, 8 workers | 6.4 | 12.7 | 480 ms | the same, in the workers |
| `storm-ecmp`, 12 workers | 6.4 | 14.4 | 360 ms, after the routers' 200 | not profiled |
| `storm-nat`, 12 workers | 6.4 | 19.6 | 490 ms | not profiled |
| `storm-per-core`, 3 cores | 3.5, for four frames | 5.3 | 130 ms | No core is saturated. |
| `storm-two-cores` | 3.5 | 6.1 | 920 ms | Receiving and queueing the burst takes the first 300 ms. |

## Version 0.3.1

These scenarios were last run on one machine at `2ae139a`, just before 0.3.1: once each, with `pumice lab run` on a 32-core EPYC VM. Only P4 was ever violated.

| scenario | recovery max, ms | flows that missed P4 |
|---|---|---|
| `churn`, `port-reuse` | 405, no sample | none |
| `surge` | 2,015 | **10** |
| `one-machine`: 12.6 million flows, with the generator 2.3 s late | 2,178 | **487** |
| `real-faults`, in nine network namespaces, with loss but no delay or reordering | 1,856 | none |

## Full size

[The lab on several hosts](../docs/development/lab.md#several-hosts) ran 40 XDP gateways on their own 4-core VMs, and 3,000 backends and 12.6 million separate devices on twenty-two 8-core VMs, at `1750912`. **Every run in this section used the lab's [trunk](trunk.md)**,
which adds about 10 ms to an exchange, and at times over a second. That delay counts in the figures. The VMs' processors differ by up to a factor of two. [The journal](full-size.md#runs-at-1750912) lists every run, and earlier failures.

`full-size` has a 300,000-flow storm, a backend restart every second, two gateways added and one drained. In `zone-loss`, 14 gateways really lose power and 4.2 million flows send within 2 s.

| scenario | measure | median / worst of three | target |
|---|---|---|---|
| `full-size` | violations; connections refused, of 97 million | 0; 0 | 0: met |
| | live flows; connections a second | 13.03 million; 399,982, in the worst | 12 million; the 400,000 offered: met |
| | recovery p50; max | 31 / 33; 1,022 / 1,034 ms | max 250: **missed** |
| | stall p99.9; max | 619 / 676; 1,043 / 1,212 ms | max 400: **missed** |
| | stall max in the storm itself | 422 / 705 ms | |
| `zone-loss` | violations; connections refused; admission recovery | 0; 0; 0 ms | 0; 2 s: met |
| | recovery p99.9; max | 301 / 449; 1,739 / 1,759 ms | max 2 s: met |
| | stall p99.9; max | 1,827 / 1,827; 3,198 / 3,735 ms | |

The gateways are not the limit in `full-size`: the storm costs 5.8 µs a flow, or 22 ms for each surviving worker. The VMs waited for their hosts for nearly a quarter as long as they ran, and exchanges that met no fault took up to 1,064 ms.
Each run's longest stall came 50 to 150 s after the storm. A device that meets two dead gateways in a row needs [about 400 ms](full-size.md#what-sets-the-longest-stall) on any hardware.

| role in one `full-size` run | VMs | CPU-seconds in about 320 s: all; busiest VM | peak resident size: all; largest VM |
|---|---|---|---|
| gateways | 42 | 8,708; 250 | 4.3 GiB; 109 MiB |
| backends | 10 | 5,632; 648 | 24.9; 2.7 GiB |
| devices | 9 | 4,719; 588 | 35.3; 4.0 GiB |
| clients and servers | 3 | 917; 323 | 2.8; 1.0 GiB |
| trunk | all | 7,377; 164 | |

| one run of | target | measured |
|---|---|---|
| `full-size` at `0552c80` | as above | no violation; none refused; recovery max 1,034 ms; stall p99.9 573 and max 1,200 ms: **missed** |
| `full-size` on sockets | no violation | met; none refused; recovery max 991 ms; gateways took 11,964 CPU-seconds and at most 62 MiB each |
| `full-size` on 30 one-core gateways, and the 2 that it adds | no violation on 32 cores | met; 121,395 of 97 million connections refused |
| `full-size-modulo`: one gateway leaves, and 12.6 million flows send within 70 s | no violation | met; recovery max 325 ms |
| `capacity`, on 5, 10, 20 and 40 one-core gateways | within 10% of linear | met: 22,200, 23,200, 23,500 and 23,500 connections a second each |
| `full-size`, one device host with half its CPU (at `a6b1803`) | no flow lost; others keep P4 | met: P1 held, and only that host recorded late flows (640,866) |

For `capacity`, the same 40 VMs ran eight, four, two and one cluster, each with 3,000 backends on the same 24 VMs. The figures are means: clusters of five ranged from 15,600 to 25,700. [With 3 endpoint VMs](full-size.md#capacity-and-a-collapse-beyond-it), five gateways reach 35,700.
At up to twice their limit, two of the 15 clusters violated P4, for 1 and 7 flows.

## A site of plain devices

`scenarios/plain-site.toml` has 40 XDP gateways in three zones, 3,000 backends, 12 million flows and 400,000 connections a second, and 82.5% of its devices are plain. Two gateways die with a storm of 300,000 flows each, ten restart, and then a zone dies.
It ran four times with the trunk, on VMs of the sizes above, and with three builds. **No run passed.** The table has the best and the latest, and [the journal](plain-site.md#on-many-machines) has all. Times are p50 / p99.9 / longest, in ms.

| measure | best, with the change `c784e349` | latest, with `f63054ce` | target |
|---|---|---|---|
| cores of four that the worst gateway's VM lost to its host | 1.1 | 2.2 | |
| flows that broke (P1); that waited over 2 s (P4), of 42.6 million | 0; 4,102 | 64,029; 217,172 | 0: **missed** |
| connections refused | 0 | 49,916 | 0 |
| devices send: stall with Linux's timers | 259 / 1,081 / 2,024 | 307 / 1,114 / 2,034 | p99.9 of 500: **missed** |
| the same with lwIP's | 1,057 / 1,999 / 3,210 | 1,073 / 3,129 / 3,407 | one retransmission: **missed** by the slowest |
| unaffected flows meanwhile | 40 / 623 / 6,022 | 68 / 598 / 3,775 | |
| backends push: stall with Linux's timers | 243 / 1,122 / 1,595 | 307 / 7,242 / 9,441 | p99.9 of 500: **missed** |
| unaffected flows meanwhile | 42 / 203 / 3,385 | 71 / 684 / 7,804 | |
| a zone dies: stall of the other zones' flows that miss | 67 / 7,176 / 25,344 | 255 / 114,295 / 153,596 | 2,000: **missed** |
| unaffected flows meanwhile | 40 / 178 / 7,462 | 58 / 52,691 / 108,264 | |
| from the eviction to the reset of its 391,000 flows that send | 3,670 / 15,532 / 27,833 | 10,158 / 120,022 / 120,022 | 15,000: **missed** |

In the two runs that broke flows, one gateway had less CPU than its share of the load for minutes, which is a [limit](../docs/overload.md#limits). Later [fixes](starved-gateway.md) have not been run at this size. [Sizing](../docs/sizing.md#2-what-one-gateway-carries) has the gateways' CPU and memory.

## Real faults

`scenarios/real-faults.toml` ran on nine 2-core VMs at MTU 1,500 with no trunk: four gateways, 75,000 long flows and 2,000 connections a second. It declares no fault, so none is excused.
[Ten real ones](real-machines.md#with-overload-control-at-endpoints) follow each other: partitions, also one-way, a pause, 5% loss with reordering, and power loss of up to three gateways.

One run with the change `f63054ce` passed, and refused nothing. Recovery took 18 ms at p50, 1,032 at p99 and 1,934 at most, while one VM carried all traffic. The slowest connect took 1.6 s (target 4).
[Four of five earlier runs](real-machines.md#with-the-new-failover), before `1750912`, missed P4 for one or two flows during the loss.

## From the fault, with its detection

```sh
apt-get install bird2 conntrackd ethtool keepalived nftables
.ci/xdp install
cargo bench -p pumice-cli --features xdp --bench outage    # as root; `-- overload` for the last row, `-- power --designs announce` for one cell
```

The command builds a router, a switch, three gateways, backends with TUN agents and Linux clients without an agent, in network namespaces. `[announce]` uses the packaged [BIRD files](../docs/ecmp.md), and `[floating]` 32 next hops of each IP version.
The peer is a pair with nftables, conntrackd injecting entries, and keepalived at real-time priority with advertisements every 30 ms.
Under light load, 300 connections each send 100 bytes 20 ms after their last response. Half of all connections are IPv6. The clients' round trip to the router is 20 ms, and the site's links have no delay.

A cell is the longest stall in ms, from the fault to the end of a flow's last delayed exchange, over both IP versions. It has the median / worst of three to five runs on a 32-core EPYC VM with Linux 6.18: with XDP and in the overload at `c2adf38c`, and otherwise at `0f573302` or `a3c06190`.
Bold figures **missed** their target. [The journal](outage-benchmark.md) has every run.

| fault | target | `[announce]` | with XDP | `[floating]` | with XDP | keepalived |
|---|---|---|---|---|---|---|
| silent power loss | 300 | 279 / 288 | 281 / **330** | 284 / **333** | 281 / 285 | 279 / 283 |
| SIGKILL | 300 | 276 / 277 | 34 / 249† | 281 / **327** | 25 / 25 | 39 / 44 |
| SIGSTOP; one run of Pumice without XDP | 300 | 280 | 25 / 25 | 281 | 25 / 25 | 36 / 45 |
| the forward policy becomes drop | 1,200 | 511 / 514 | 26 / 26 | 510 / 521 | 25 / 25 | no failover |
| drain and restart | no retransmission | 46 / 52 | 26 / 26 | 44 / 55 | 28 / 29 | 32 / 47 |
| power loss, and 50,000 of its connections send within 200 ms: p99.9 | 500 | 402 / 422 | 384 / 499.6 | 332 / 338 | 360 / 390 | 334 / 341 |
| 10 minutes at twice the capacity, one run: changes at the router | 0 | 0 | | 0 | | |

- † Nine runs of a development build on a busy machine, since the watchdog notices a kill without its timeout. `c2adf38c` took 339 / 350 on the idle VM. Of nine more runs beside a compilation, two moved other gateways' flows, and one of those took **2,463**.
- No flow of Pumice broke, and no restart caused a retransmission. keepalived and XDP win the signals, since the kernel forwards without the process.
- A stall of about 330 ms is two delayed exchanges. A response that is in the gateway at the fault arrives 50 ms late, and that flow's next request still precedes the failover. In the first three rows no single exchange took over 260 ms without XDP, which is one retransmission.
- Without XDP, and in the storms, only the failed gateway's flows moved, except that a gateway that [returns under `[announce]`](../docs/known-issues.md#routing-and-gateway-restarts) took 37 to 106 other flows in place of its own.
- In the overload, each gateway, its BIRD and its kernel's receive path share one core, and a flood of ACK segments has twice the rate that they can read. No flow moved or broke, but **the slowest stalled for the whole flood** and TCP's backoff after it: 722 s.

## Beside conntrackd, on Linux's TCP

```sh
cargo bench -p pumice-cli --features xdp --bench failover   # as root; needs conntrackd, nft, perf
```

One gateway of two holds 200,000 flows and fails. Some flows then exchange 100 bytes within 200 ms. Gateways have 6 cores; 32 hosts with TUN agents share 21.
The peer is nftables with conntrackd injecting entries, behind a router that takes 50 ms. Pumice's survivor joins after the flows open, so half of them already prefer it, but it has cached none.
No flow broke. Cells are the median (worst) of three alternating runs at `2650894`, on a quiet 32-core EPYC VM.

| senders | gateway | stall p99.9, ms | host CPU, s | gateway CPU, s | all agents, MB | gateway MB |
|---|---|---|---|---|---|---|
| 10,000 | peer | 214 (214) | 1.5 (1.6) | 0.8 (0.9) | | 63 |
| | sockets | 49 (50) | 3.1 (3.1) | 0.9 (1.0) | 650 | 15 (16) |
| | XDP | 51 (55) | 3.3 (3.4) | 0.9 (1.0) | 653 (654) | 144 (145) |
| 50,000 | peer | 219 (221) | 3.3 (3.4) | 1.3 (1.4) | | 63 |
| | sockets | 88 (97) | 3.9 (4.1) | 1.0 (1.0) | 661 | 22 |
| | XDP | 80 (89) | 4.1 (4.1) | 1.0 (1.1) | 660 (661) | 151 |
| 50,000, no fault | peer | 5 (40) | 3.4 (3.5) | 1.2 (1.2) | | 168 (169) |
| | sockets | 21 (**27**) | 4.0 (4.0) | 0.8 (0.9) | 652 (653) | 32 |
| | XDP | 17 (20) | 4.0 (4.0) | 0.9 (0.9) | 655 | 160 |
| 200,000 | peer | 1,260 (1,460) | 18.4 (18.7) | 7.5 (7.5) | | 63 |
| | sockets | 1,063 (1,126) | 21.1 (**24.3**) | 4.7 (5.6) | 718 (719) | 73 (85) |
| | XDP | 828 (920) | 18.3 (19.0) | 4.2 (4.4) | 690 (697) | 201 (207) |

**The lead is smaller at `4f4ada0`,** in three runs on another such VM. With XDP the stall p99.9 was 133 (137) ms against the peer's 222 (223) for 50,000 senders, and 1,211 (1,266) against 1,240 (1,675) for 200,000. That is 0.60 and 0.98 of the peer's, and **misses** the targets of 0.4 and 0.5.
In a separate harness with 60,000 senders on sockets, it was 343 (348) against 216 (218). The stall there is the [hosts' CPU time](storm-targets.md#beside-conntrackd), of which TUN agents need half as much again.
Each bold cell is one run that **missed** its target: 25 ms, and 1.2 times the peer's CPU time.
The peer wins on the hosts' memory, and below saturation on their CPU time and on the median stall: 1 to 2 ms against 12 to 17 with 50,000 senders.

## The TUN agent

```sh
cargo bench -p pumice-cli --features xdp --bench programs   # as root; needs haproxy, iperf3, Redis
```

Redis `INCR` and one iperf3 stream over veth, with an MTU of 1,500 and one gateway worker or HAProxy thread. Median (worst) of three alternating runs at `2650894`, on the same VM.

| path | requests/s, 1 client | its CPU µs a request | 50 clients | connections/s | Gbit/s |
|---|---|---|---|---|---|
| direct | 8,450 (8,340) | 115 (116) | 63,600 (60,600) | 11,500 (11,000) | 10.8 (10.5) |
| HAProxy | 5,330 (5,320) | 188 (194) | 42,500 (41,100) | 7,500 (7,000) | 5.3 (5.1) |
| Pumice | 5,790 (5,480) | 588 (629) | 76,300 (75,600) | 12,400 (11,400) | 7.5 (7.3) |
| with XDP | 6,610 (5,740) | 366 (427) | 68,000 (57,400) | 10,900 (10,500) | 1.8 (1.7) |

For one client Pumice on sockets is only level with HAProxy (target ahead: **missed**): it led in four of [nine runs](tun-speed.md#one-client). HAProxy needs a third of the CPU time, because Pumice [polls](../docs/endpoints.md#polling). XDP forwards a stream one datagram at a time, without segmentation offload.
At `8a788f8`, `--bench tun` measured one stream at 9.1 to 12.3 Gbit/s beside wireguard-go's 4.3 to 5.5, which encrypts. `--queues 4` took four streams from 6.2–7.3 to 11.7–13.2.

## Peers without an agent

```sh
pumice lab run --xdp scenarios/storm-plain.toml     # all as root; likewise -per-core, and push-storm-plain with -scaled and -crashed
cargo bench -p pumice-cli --features xdp --bench failover -- conntrackd conntrackd-commit plain-xdp --senders 200000 --late-flows   # also --flood syn, --flood ack
cargo bench -p pumice-cli --features xdp --bench forwarding -- plain-nftables plain-xdp
cargo bench -p pumice-cli --features xdp --bench connections -- conntrackd plain-xdp
```

The storms of [plain peers](../docs/plain-peers.md) ran with XDP at `84377e50`, on a 32-core VM with AVX2 and Linux 6.18. A cell is the median / worst of three runs, in ms. No promise was violated.

| scenario | measure | result | target |
|---|---|---|---|
| `storm-plain` | stall p99.9; recovery max | 737 / 877; 513 / 609 | 400; 250: **missed** |
| `storm-plain-per-core`, without its short flows | stall p99.9 | 237 / 268 | |
| | gateway µs a flow | 6.1 / 6.3 | 5: **missed** |
| `push-storm-plain` | stall max | 598 / 650 | 500: **missed** |
| with peers whose timeout is 1 s, one run | stall p99.9; max | 428; 1,123 | |
| `-scaled`, one run | stall max | 799 | 800: level |
| `-crashed`, one run at `1c426132` | stall max | 456 | 1,200: met |
| `plain_cost 3000` | µs for a worker's miss | 4.2 / 4.2 | 5 with AVX2: met |

In alternating runs of `storm-plain`, `1c426132` had a p99.9 of 659 / 672 and version 0.3.1 of 709 / 1,036. The lab's endpoints and adapters take two thirds of the saturated machine, so [no gateway could reach](plain-storm-queries.md) much under 400 ms there.

Next, 200,000 connections of Linux's TCP open right up to a gateway's death, and all send within 200 ms to TUN agents. The router fails over in 50 ms. Gateways have 6 cores, and 32 hosts share 21.
Recovery is the longest stall of the requests of the last 100 ms, whose first packet reaches the survivor. Rows with one figure are single runs.

| | broken | stall p99.9 | recovery | connect max | gateway CPU, s | host CPU, s | gateway MB |
|---|---|---|---|---|---|---|---|
| conntrackd, injecting | 7,023 / 8,353 | 1,270 / 1,672 | 1,780 / 2,189 | 8 / 11 | 7.7 / 7.9 | 19 / 20 | 67 |
| Pumice without XDP | 0 | 2,146 | 1,915 | 38 | 12.4 | 20 | 151 |
| Pumice with XDP | 0 | 3,659 / 3,981 | 3,677 / 3,920 | 36 / 42 | 21.4 / 21.8 | 49 / 50 | 413 |
| and 100,000 forged SYNs a second | 0 | 2,950 | 2,880 | 2,460 | 17.7 | 39 | 398 |
| and 100,000 stray ACKs a second | 0 | 4,256 | 4,432 | 348 | 28.3 | 53 | 572 |

**With XDP this storm exceeds P4's 2 s, and is slower than without.** The targets of conntrackd's stall, which omits its broken flows, and of 0.9 times its CPU time are **missed**. Pumice's 16 agents take another 500 MB.

The last table used XDP at `1750912`, or `e7e5432` where marked †, on a 32-core EPYC VM.

| measure | result | target |
|---|---|---|
| packets a CPU-second, beside nftables † | 1,142,000 / 1,008,000, beside 391,000 / 335,000 | 2 times: met |
| µs a short connection, beside nftables with conntrackd | 19.7 / 21.1 at 21,600 a second, beside 55.9 / 58.7 at 25,000 | a third: **missed**, 0.35 |

## UDP

```sh
cargo bench -p pumice-cli --features xdp --bench forwarding -- udp-nftables udp-xdp    # as root
cargo bench -p pumice-cli --features xdp --bench forwarding -- dns-nginx dns-xdp dns-sockets --backends 16
pumice lab run --xdp scenarios/storm-udp.toml    # likewise storm-plain
cargo bench -p pumice-sim --bench udp
```

Cells are the median / worst of three alternating runs at `25fc225d`, on a 32-core EPYC VM with Linux 6.18. Four forwarding cases ran at once, each on eight cores, with 100-byte payloads over IPv4. A query is two packets from a new port, and its backend only echoes it.

| | Pumice | peer | ratio of the medians |
|---|---|---|---|
| packets a CPU-second with XDP and tuple affinity, beside nftables NAT | 923,000 / 702,000 | 304,000 / 291,000 | 3.0 (target 2: met) |
| queries a CPU-second with XDP and 16 backends, beside nginx | 340,000 / 338,000 | 11,800 / 11,800 | 29 (target 2: met) |
| the same with 1,000 backends | 234,000 / 162,000 | not measured | |
| the same with 16 backends and no XDP | 62,000 / 57,000 | 11,800 / 11,800 | 5.2 |
| longest recovery in `storm-udp`, beside `storm-plain`, in ms | 1,483 / 1,815 | 819 / 1,245 | 1.8 (target 1.5: **missed**) |

In `storm-udp`, 300,000 flows send within 200 ms of their gateway's death, beside 40,000 new flows a second. None changed its backend or port, and every promise held. Workers recover UDP flows, for 12 to 18 µs each, whereas the XDP program recovers TCP's.
The VM waited for its host in two runs of `storm-udp` and one of `storm-plain`; the quietest runs gave 868 and 422 ms. The slowest new UDP flow took 4.7 s to open, against 3.0 s for TCP. [The journal](udp-in-xdp.md#measurements) has every run and the profiles.

| measured in the simulator | result |
|---|---|
| the added delay of a new flow's first datagram, with 3,000 backends and 3 idle gateways | 2 inside round trips at the median, 3 at p99 and at most 4.4 |
| its queries, with 150,000 flows | 5.1 |
| 300,000 flows at 100 backends move to one worker, whose datagrams cost 1.25 µs each | all are delivered within 1.45 s, with one query each |
| the same after the backends have doubled, and up to three quarters of the flows have been replaced | 1.48 to 1.77 s, with up to 1.44 queries each |

The target for the first datagram is five round trips: met.

## Behind NATs

`scenarios/storm-nat.toml` is [the storm](#the-storm) with every device behind a NAT that gives each gateway another port, so each of its flows also [migrates](../docs/nat.md).
The proof in the resend saves the challenge, so that costs the gateways 18 to 22 µs a flow, against 33 to 34 in 0.3.1.

An idle device with 12 flows uses 9.1 MB in 30 simulated days over IPv4, and 9.8 MB over IPv6 (target 10: met).

## A storm beyond capacity

```sh
pumice lab run scenarios/surge.toml
```

Backends push to 200,000 idle devices within 200 ms, behind routers, and two workers on sockets are left. Cells are the median (worst) of three alternating runs on a quiet 32-core VM.

| build | recovery max, s (P4: 2) | stall max, s | flows past P4 | packets a flow (target 7) | connect max, s | admission recovery, ms (2,000) |
|---|---|---|---|---|---|---|
| `773f787` | 2.3 (2.8) | 2.6 (3.1) | 38,000 (80,000) | 6.3 (6.6) | 10.3 (10.4) | 0 (90) |
| `1750912` | 1.7 (1.8) | 2.0 (2.1) | 0 | 5.7 (5.7) | 2.1 (2.1) | 0 |

At `0ad05e9` the longest recovery was 1.5 (1.8) s. The margin is small: the busier worker's [sends and other work](query-window.md#why-surge-missed-p4) take about 1.7 s.
In one run of `one-machine-zone-loss` at `882651b` (494 s), none of 12.6 million flows was lost. The machine is too small for its burst: 1.7 of 4.2 million flows missed P4, and the longest stall was 14.6 s.

### Simulated storms

```sh
cargo test --release -p pumice-sim --test simulation print_stalls_over_floor -- --ignored --nocapture
```

The **floor** is the shortest span over which the same burst builds no queue; `print_floors` measures it for each case. Times are less 300 ms, and in floors. Each row is the worst of eight runs at `0ad05e9`:
both kinds of steering, both initiators, and bursts 2 and 20 times shorter than the floor. The targets apply with up to a third of the gateways dead.

| limit | dead | floor, s | stall p99 (target 2) | stall max (3) | packets a flow (7) | slowest connect |
|---|---|---|---|---|---|---|
| gateway CPU | 1 of 40 | 1.7 to 2.8 | 1.9 | 2.8 | **11.0** | 2.6 |
| gateway CPU | 13 of 40 | 44.6 to 63.1 | 1.2 | 1.7 | **48.3** | 0.8 |
| gateway CPU | 1 of 4 | 21.1 to 31.6 | **2.2** | 2.5 | **18.4** | 2.8 |
| backend CPU | 1 of 4 | 7.5 to 18.8 | 1.7 | **3.2** | **9.6** | 1.5 |
| outside host's CPU | 1 of 4 | 5.9 to 8.9 | 1.7 | 2.2 | 6.6 | 1.3 |
| outside host's link | 1 of 4 | 7.5 to 14.9 | 1.4 | 1.6 | 5.0 | 1.2 |
| links, 50 ms queues | 1 of 4 | 3.7 to 5.6 | **2.3** | **4.6** | **10.6** | 2.7 |
| links, 10 s queues | 1 of 4 | 3.7 to 5.6 | **6.7** | **6.8** | **22.2** | 4.5 |
| links, 50 ms queues | 4 of 6 | 26.6 to 39.8 | 1.3 | 2.2 | 17.8 | 1.4 |

No run loses a flow. Of the 64 runs with targets, **11 miss a stall target and 28 the packet target.** In most of them one-flow devices send first, and [cannot tell a full queue from a dead gateway](failover.md#why-storms-miss-the-targets).

With a horizon of 8 s, one device finds the last live gateway of 40 in 1.4 to 10.0 s (target 12.3). An idle device without a NAT sends and receives 4.0 MB a month (target 5), and 300,000 of them
send 1,960 datagrams a second (target 2,000). An idle outside TUN agent sleeps until it has work. An emulated device takes [1.1 kB](failover.md#a-devices-memory-and-dns) (target 1.5), and a real one's whole stack 15 kB.

## A lasting overload

```sh
pumice lab run scenarios/overload-gateways.toml
cargo test --release -p pumice-sim --test simulation print_twice_the_capacity -- --ignored --nocapture
```

Each offers twice the capacity for two minutes, and kills a gateway, at `0ad05e9`. No flow is lost in the simulated rows.

| simulated limit | completed, of capacity (target 85%; links 75%) | stall max, s (P4: 2) | slowest connect, s |
|---|---|---|---|
| gateway CPU | **73%** | 0.5 | 3.4 |
| the same behind routers | **76%** | 0.3 | 15 |
| the same without routers, with a burst whose floor is 2.2 s | **66%** | **10.7** | 32 |
| backend CPU | 98% | **7.5** | 8 |
| links with 5 s queues | **68%** | **2.2** | 3.6 |

Bold cells are **missed**. The real runs have one gateway core on sockets, whose capacity is 43,000 connections a second on a quiet VM. All three kept every promise. Cells are the median (worst).

| connections a second | stall max, s | slowest connect, s |
|---|---|---|
| **22,300 (22,200): 52%** | 0.7 (0.8) | 2.8 (5.4); p99 0.2 (0.3) |

On sockets a refusal costs a quarter of a connection, which [bounds the goodput](answering-syns.md#sockets) at 69%. Beyond about three times its capacity a worker cannot answer every SYN:
in [one such run](answering-syns.md#the-result), on a loaded VM, it completed a third of its capacity, and connects took up to 119 s.
With XDP, five one-core gateways that were offered 60,000 connections a second each for 9 s kept their peak of 32,000, and the slowest connect took 0.5 s (one run on VMs, at `882651b`).

## Forwarding, recovery and short connections

```sh
apt-get install conntrackd ethtool haproxy iproute2 nftables nginx-light libnginx-mod-stream
.ci/xdp install
cargo bench -p pumice-cli --features xdp --bench forwarding    # as root; likewise recovery, connections, memory, scaling
```

Each contender and its receive threads share one core, behind two veth pairs that deliver bare frames. Generators play 300,000 devices and 1,000 backends with 100-byte payloads, and verify every packet.
No physical card was measured. Figures are the median and the worst of three alternating runs at `1750912`, on the Zen 3 VM. [The journal](benchmark-method.md) has the peers' settings.

### Forwarding

| packets a CPU-second | Pumice | peer | ratio |
|---|---|---|---|
| XDP, beside nftables NAT | 1,146,000 / 1,029,000 | 435,000 / 386,000 | 2.6 / 2.3 (target 2.7: **missed**; the best run gave 3.3) |
| the same on a plain veth (`--sk-buffs`) | 641,000 / 563,000 | 417,000 / 383,000 | 1.5 / **1.3** (target 1.4) |
| sockets, beside nginx (at `8a788f8`) | 105,000 / 86,000 | 48,000 / 34,000 | 2.2 |

The program is under half of a hit's 0.87 µs, mostly waiting for memory, so one that cost nothing would reach about 2 million. A plain veth copies each `sk_buff` first. On sockets, nine tenths of the time is the kernel's.

### Recovery

A restarted gateway gets a request, a response and an ACK on each flow, and then the same again as hits.

| XDP | µs a flow | over three hits | target |
|---|---|---|---|
| the backup is fetched | 4.7 / 5.9 | 1.71 / 1.72 | 2: met |
| `attach_backup` | 3.9 / 4.0 | 1.18 / 1.26 | 1.4: met |

A fetch needs a fourth frame, so its roofline is 1.33. The other 1.1 µs are hashes, the cipher, and moving the entry to the worker's cache.

### Short connections

A handshake, one exchange and a close, at up to 25,000 a second.

| | µs a connection | Pumice over it |
|---|---|---|
| Pumice, XDP | 20.7 / 25.5 | |
| nftables NAT with two conntrackd | 63.4 / 71.6 | 0.33 / 0.36 (target 0.25: **missed**) |
| HAProxy | 110 / 139 | 0.18 / 0.19 (target 0.1: **missed**) |

The targets are 16 and 11 µs. Receiving the eight frames alone takes 11, half of it in waking threads, and the worker's handshake and two sends take 9. Interrupt moderation gained nothing.

## Memory

Growth of the resident set with 300,000 IPv4 flows and one worker, in three runs.

| | MB without flows | bytes a flow (target 96) | after eviction |
|---|---|---|---|
| XDP (at `1750912`) | 47 | 83 / 83 | 3.3 / 3.6 |
| sockets (at `8a788f8`) | 14 | 68 / 68 | 1.8 / 3.5 |
| nftables with two conntrackd (at `8a788f8`) | 40 | 1,504 | cannot evict |

[XDP](../docs/xdp.md#memory) has its fixed size.

## Scaling

Packets a second through sockets, by `--bench scaling`. This section and the next two are from `6bb2ea9` with `1323f44`, on a quiet 32-core EPYC VM. Cells are the median / worst of three alternating runs.

| 1 worker | 8 workers | 8 workers, 3,000,000 flows |
|---|---|---|
| 140,000 / 133,000 | 807,000 / 804,000: 5.8 times (target 7: **missed**) | 914,000 / 849,000 |

Workers share no table. In a profile at `8a788f8`, Pumice's own time for a packet stayed at 0.9 µs, and the kernel's grew from 6.6 to 8.1.

## One stream

`cargo bench -p pumice-cli --bench stream` runs one connection on loopback, beside Linux's TCP through HAProxy with one thread. Every byte is checked.

| path | Gbit/s | 64-byte round trip, µs | CPU µs for each |
|---|---|---|---|
| one HAProxy | 8.5 / 6.1 | 174 / 176 | 155 / 169 |
| library, one gateway | 11.0 / 9.8 | 101 / 106 | 160 / 176 |
| proxy pair, one gateway | 7.6 / 6.6 | 203 / 243 | 670 / 757 |

The pair has eight wake-ups where HAProxy has four, and [polling](../docs/endpoints.md#polling) removes six. With 208 KiB socket buffers, throughput nearly halves.

## The control plane

```console
cargo bench -p pumice-cli --bench control_plane -- --replacement-rate 100    # as root; --help lists the other scenarios
cargo bench -p pumice-cli --bench agent_restart                              # as root
```

Two gateways with `[plain]` serve scripted backends of 30 services, at `7e3ba5df` on a 32-core EPYC VM. A cell has three runs. During the third, the VM's host withheld about a third of its CPU time.
Bold figures **missed** their targets: 10% and 20 ms with 10,000 backends.

| backends | controller, % of a core | heartbeat p99, ms | lost plain flows reset within 5 s (target 99%) |
|---|---|---|---|
| 10,000, of which 100 are replaced a second | 8.4, 8.6, **17.7** | 14, 14, **405** | all 1,200 |
| the same, 10 s after 200,000 departures | 9.7, **11.8**, **21.5** | 15, 16, **31** | all 600 |
| the same, 10 s after a pause of 30 s | 8.2, 8.4, **17.8** | 14, 14, **42** | 66%, since a pause restarts `holder_timeout` |
| 3,000, with two crashes a second in other services | 4.4, 4.5, 10.4 | 9, 9, 578 | all 1,200 |
| 30,000, a minute after their start; three runs at once on a busy machine | 19.4, 18.5, 19.0 | 14, 14, 15 | all 600 |
| 30,000, half a minute after their start, as ten of the service's backends crash | 14.1, 14.1, 34.5 | 12, 12, 3,200 | 38%, since [a start and a silent backend delay resets](../docs/plain-peers.md#when-a-flow-is-reset) |

In the last row, the last SYN reached a crashed backend after 2.8, 2.6 and **15.2** s (target 4 s). With only two gateways, [watchers](../docs/development/protocol.md#directory) cause a third of the heartbeats at 10,000 backends, and two thirds at 30,000.
A controller that gets less CPU than the table shows falls behind by tens of seconds, and then resets few lost flows or none.

Four restarts of a TUN agent with 300,000 flows stalled them for **1.2 to 1.3 s** on a busy machine (target 0.5 s), and broke none. The kernel's list of the sockets alone [takes 0.85 s](control-plane-scale.md#the-profile-of-a-restart).

## Configuration changes

`cargo bench -p pumice-cli --bench configuration` changes the configuration of gateways on loopback, which each save it, under 100 flows between agents. The stall is the longest time in which all flows exchanged one message.
These are the ranges of three changes each at `1d30f33`, with 40 gateways on one otherwise idle 32-core EPYC VM. The targets are 1 s and 50 ms.

| change | at all gateways, ms | stall, ms |
|---|---|---|
| one entry | 9.5 to 10.4 | 5 to 6, as without a change |
| 10,000 services added | 339 to 400 | 23 to 30 |
| one entry beside 10,000 services | 377 to 435 | 18 to 35 |
| 10,000 services removed | 420 to 533 | 15 to 24 |

Each gateway receives and decodes the whole configuration, so its size sets the cost of any change. On a machine that was [overloaded by other work](configuration-commands.md#an-idle-machine), the large changes missed both targets.

## Monitoring

By `cargo bench -p pumice-cli --bench monitoring`, opening a flow costs a gateway 9.1 / 9.2 µs, 10.9 / 11.1 with the flow log, and 14.4 / 15.5 with `sync = true`.
With 2,000,000 cached flows, `/metrics` took 1.1 ms and a full scan by `/flows` 500 ms, in one run.

Opening a flow and carrying a stream each take [about a tenth more CPU time](tun-speed.md#beside-010) than in 0.1.0.

## Soak

`pumice lab run scenarios/soak.toml` passed once at `4939075`, on four shared cores: 30 minutes, 912,000 flows and a random fault every few seconds. No flow broke. In a run at `1750912`, the two gateways that ran throughout peaked at 14.5 MiB.

## Figures from the manual

The manual had these figures at `2d058e7f`. It did not name the commits that they were measured on.

### Kubernetes
`.ci/kubernetes target/release/pumice bench` creates 1,000 Services with 10,000 endpoints on three nodes, and then makes 30 changes of each kind. Each time runs from the request to the API server until an outside client sees the change.
These are three runs on one AMD EPYC with 32 cores, which other work kept busy.

| change | median | maximum |
|---|---|---|
| a new Service answers | 124 to 125 ms | 246 ms |
| ten connections in a row reach a Service's new endpoints | 123 to 139 ms | 249 ms |
| a new source range refuses a client | 76 to 89 ms | 139 ms |

An agent used at most 29 MiB of memory, and the controller 24 MiB. A kill of the gateway that carried the traffic paused connections for 262 to 270 ms. A kill and an immediate restart of an agent paused them for up to 672 ms; a kubelet adds the time that it takes to start a container.

### TUN agent
After a gateway is killed, a request takes about 37 ms. With 9,900 flows, a killed agent carried traffic again after 160 to 270 ms, and used 730 bytes for each flow.
An idle agent sleeps until a packet, a routing change, a signal or a deadline. It checks each idle flow's socket once a minute. In an idle minute, an outside agent had 6 context switches
with no flow and up to 16 with one. A backend, which sends heartbeats, had about 680.

### The library on a device
CI runs a client and a backend on 32-bit ARM (`armv7-unknown-linux-gnueabihf`) under QEMU. These figures are from one run of the `pipe` example's release build there,
with one tokio worker, three gateways and one idle connection. The memory excludes the emulator's.

| | |
|---|---|
| stripped program, with tokio | 2.1 MB |
| resident memory | 3.6 MB, of which 0.3 MB is not backed by files |
| six idle minutes | 4 datagrams, 220 bytes with IP headers, 19 thread wake-ups |

A NAT adds keepalives. A name in `gateways` adds nothing while its addresses are listed gateways that answer.

### The built-in TCP under loss

The built-in TCP has no Nagle delay. It paces from a model of the path, as BBR does, so random loss costs little and a download leaves a slow uplink usable.
These are three alternating runs of `iperf3 -R -t 10` over an emulated link of 100 Mbit/s with a 60 ms round trip, in Mbit/s:

| loss | the proxy pair | Linux's BBR | Linux's CUBIC |
|---|---|---|---|
| 0.1% | 85.9 to 87.4 | 85.2 to 91.0 | 12.7 to 21.6 |
| 1% | 83.3 to 85.5 | 86.7 to 89.7 | 1.9 to 2.9 |

### Polling
Waking a sleeping process is most of a local round trip. So `connect`, `serve` and `agent` poll for up to `busy_poll` after each datagram, but only while
about 98% of the gaps between datagrams are shorter than that. Wake-ups lengthen the gaps, so the limit is three times as long until 8 polls have succeeded. Polling threads yield the core to any other runnable thread.

| traffic | with the default of 500 µs |
|---|---|
| idle, or up to a few thousand requests a second at random times | no polling |
| back-to-back requests on a fast path, or more requests than that | a round trip is 15% to 50% shorter, for up to 2.2 times the CPU time; the process shows a whole core |

Set `busy_poll = "0s"` where CPU time is billed or limited by a quota. A gateway's worker polls in the same way while it has fewer than 8 active peers.

### Floods
On real processes, 20,000 flows each echo a request just after one of two gateways is killed. The survivor starts with an empty cache, and has one
worker and 100,000 forged datagrams of 1 kB a second from 63 sockets. The table has one run of an unoptimized (`opt-level` 1) build on eight
idle cores. No socket dropped a datagram.

| flood | until the last echo | the survivor's peak memory |
|---|---|---|
| none | 0.30 s | 19 MB |
| guessed ids | 0.44 s | 26 MB |
| 10,000 ended sessions | 0.45 s | 80 MB |

```sh
cargo test -p pumice-cli --test endpoints -- --ignored --nocapture flood
```

### Groups
```text
cargo test --release -p pumice-cli --test operator -- --ignored --nocapture three_thousand
```

starts 3,000 hosts from one file in the lab, and replaces 300 of them every 2 s, under 33,000 open flows and 3,000 short connections a second.
One batch crashes, and one of four gateways is killed. It needs eight idle cores. All six promises held in five runs of five, and the longest recovery took 109 to 146 ms. With fewer cores the hosts saturate, and promises were missed.

### Zones and NATs
In the lab, on a loaded machine with 32 cores, an eviction reset 99.9% of a zone's 399,334 plain flows within 7.9 s, and the last after 15.9 s. The journal has the conditions, and the runs that failed.
An idle device behind a NAT with 12 flows sends and receives 9.1 MB (IPv4) or 9.8 MB (IPv6) in 30 days, headers included (simulator module `idle_devices`).

### Sizing
Work out packets first: they decide the cores, the network and the number of gateways. Memory and public addresses are rarely the limit.
The example is the full-size run: 13 million flows, 400,000 connections a second and 3,000 backends.
A result for another load is **extrapolated**, so confirm it with the lab on your own machines.

| gateways for the example | result |
|---|---|
| 40 with 2 workers, on XDP or on sockets | They carry it, and the loss of one. |
| 30 with one core, on XDP | The same, but they refuse 1 connection in 800. |
| 26 survivors of 40 with 2 workers, on XDP | At a tenth of the connections, they recover 4.2 million flows that send within 2 s. |


Take the lowest of these limits.

| limit | packets a second | how to measure yours |
|---|---|---|
| processor, with sockets and one packet a datagram | 90,000 to 130,000 for each worker core | the forwarding benchmark |
| processor, with XDP, for cache hits | 1,000,000 for each core | the same |
| processor, with XDP, for short connections | 160,000 for each core with 3,000 backends, whatever the number of gateways. Ours ranged from 110,000 to 280,000. | `scenarios/capacity.toml` |
| network | the machine's small-datagram rate, receiving and sending at once | bare UDP to and from as many peers as you will have |

Measure the network, with the real number of peers. Virtual machines often have a packet limit far below their bandwidth: ours passed 140,000 datagrams a second each way with one peer, about 75,000
with a hundred, and 37,000 if they had two cores. The slowest passed less than half of that. Flows spread evenly, so **the slowest gateway sets the limit**.

Stay below the limit, failures included, and on the endpoints' machines too. Overload has three outcomes:

| overload | what was measured |
|---|---|
| a burst, with spare capacity afterwards | It drains in 1 to 2.5 times the `delay` of the next section, with a tail of a few flows. In the simulator the last flow takes twice that time, with other traffic on the gateways. New connections wait, and after 4 s are refused. P4's 2 s is missed if `delay` is near 2 s. |
| gateways offered up to twice their limit of connections | They keep their rate, and refuse the excess at once. A few established flows in a million miss P4. |
| backends or an outside host offered too many connections for minutes | No flow was lost, but flows stall for seconds. |

Give each gateway one core for each worker, and one more for the controller and the kernel. With 3,000 endpoints, an idle gateway uses about 5% of a core.

The loss of a zone needs the most, because each of its plain flows that sends costs about 30 queries. These are the cores of an XDP gateway and its receive threads, as the kernel counted them in the best run of the plain site:

| load on 40 gateways | median; busiest gateway |
|---|---|
| 135,000 long connections open each second | 0.53; 0.64 |
| 12 million flows, and 400,000 short connections a second | 0.80; 0.95 |
| the 2 s after one gateway dies with a storm | 0.87; 1.19 |
| a zone has died, and a tenth of all flows send within 5 s | 1.36; 1.44, where workers had a backlog |

Give such a gateway at least two cores that nothing else takes. On VMs that lost half of their time to their hosts, plain flows timed out.

One endpoint's traffic to one gateway is one UDP flow, so a card puts all of it on **one receive queue**, whatever its lanes. That queue's core runs the XDP program, or the kernel's
IP and UDP layers, for all of it. An endpoint that sends more than one core can receive needs more gateways, not more workers.
Flows that stay silent cost nothing when their gateway fails. A push to idle flows is a storm of its own, since each needs a recovery: with 300,000 of them and four workers left, the slowest took 2.5 to 2.8 s.
Capacity does not shorten a device's search for a live gateway. With a third of the gateways dead, one device in 1,000 needs 1.8 s to find one and the slowest 4 s, and with nearly all dead 1.25 horizons.
In the full-size run the largest gateway process had 62 MiB on sockets and 109 MiB on XDP. With plain peers and two workers it had 222 MiB, and 399 MiB in an overload.
