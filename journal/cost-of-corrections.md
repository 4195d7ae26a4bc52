# What the corrections cost

Several fixes after 0.3.0 add work to hot paths: a lease comparison for each inside sender, a checksum for each miss, a deadline check around each send, and branches in the agent's segment path. Each bug's file names its own. They were timed together, not one by one.

`pumice lab run scenarios/storm.toml` and `scenarios/surge.toml`, on sockets, ran alternately at `e52f8e1` and `732fc14` on one otherwise idle 32-core EPYC VM. Cells are the three runs in order. No flow broke, and every promise held.

| figure | `e52f8e1` | `732fc14` |
|---|---|---|
| storm: stall p99.9, ms | 373, 393, 328 | 336, 385, 485 |
| storm: gateways, CPU-s | 145, 160, 150 | 153, 162, 169 |
| storm: endpoints, CPU-s | 226, 238, 223 | 229, 242, 256 |
| surge: stall p99.9, ms | 2,015, 2,179, 1,925 | 1,712, 1,942, 1,925 |
| surge: gateways, CPU-s | 33, 33, 32 | 30, 32, 33 |
| time that the VM's CPUs waited for the host's, s | 0.4, 10.1, 0.5 | 1.6, 17.3, 55.5 |

The storm's median stall is within the old range. Its gateways used 8% more CPU in the median, but those runs also lost more time to the host, so the true cost is probably lower. XDP, plain peers, the TUN agent and the proxies' throughput were not timed.

## The later corrections

The same method compared `7dca984` with `3a35538`. Cells are the longest recovery in ms, in the three runs, and in brackets the seconds of CPU steal of all 32 cores. `push` is a scenario in which servers push to 300,000 idle devices as one of five gateways dies, under ECMP and steady traffic, with one worker each.

| scenario | `7dca984` | `3a35538` | gateways' CPU-s, medians |
|---|---|---|---|
| storm | 238 (0), 334 (4), 345 (0) | 257 (0), 321 (0), 323 (1) | 161, 153 |
| surge | 1,485 (0), 1,796 (0), **2,187** (0) | 1,780 (0), 1,971 (0), 1,524 (0) | 34, 35 |
| storm, XDP | 297 (10), 937 (34), 992 (111) | 710 (43), 1,520 (143), 400 (6) | 215, 214 |
| storm-two-cores, XDP | 1,175 (0), 1,656 (0), 1,798 (0) | 1,969 (0), 1,446 (0), 1,460 (0) | 52, 52 |
| push | **2,525** (1), **2,533** (0), **2,529** (0) | **2,589** (0), **2,747** (12), **2,812** (0) | 59, 59 |

No flow was reset. The bold runs missed P4: `push` by 14,561 to 22,435 flows before and 18,161 to 27,847 after, so its longest recovery is 9% later in the median. The other medians are within the old ranges.
`storm-two-cores` refused up to 12,844 new connections before, and up to 7,569 after. Plain peers, the TUN agent and the proxies were not timed, nor were the fixes that follow `3a35538`.

**A lead that did not repeat.** An independent model tester ran a routed storm of 50,000 flows with `7dca984` and `8ef604a` side by side, at a load average of 100 to 160. The newer build had more flows over 2 s in 7 of 7 pairs, such as 74,010 against 15,937, partly in the final sweep. None was lost.
On two or three cores of their own, both builds held P4 in 4 of 4 runs. Sharing four cores, the late flows were 0 and 52 at `ea9083b`, against 0 and 22,783. It was not bisected.

The same storm then ran with `cd7cb07` and `7dca984` side by side, confined to three or four shared cores of a loaded machine. In 17 pairs the newer build had more late flows in 8, fewer in 7, and neither had any in 2. None lost a flow.
As a control, `7dca984` ran beside itself five times. Two pairs had no late flow, and the others 26,711 against 10,705, 13,720 against 1,174 and 11,386 against 1,333, each time with more for the process that started first.
So one binary differs from itself by as much as the builds did, and these runs show no regression. They cannot exclude a small one. The push storm was not run again; its 9% are three runs of each build.

## Endpoints and plain peers

The benchmarks `stream`, `programs` and `connections` ran alternately at `e52f8e1` and `5e3558e`, three times each, on an idle VM of the same kind with no CPU steal. In the first two, each cell is the higher of two rounds.

| figure | `e52f8e1` | `5e3558e` |
|---|---|---|
| library: Gbit/s | 12.8, 15.7, 13.3 | 11.2, 10.8, 9.9 |
| library: CPU-s a GiB | 2.04, 1.72, 1.87 | 2.03, 2.16, 2.14 |
| library: round trip p50, µs | 86, 70, 85 | 100, 93, 79 |
| proxy pair: Gbit/s | 7.2, 9.5, 7.7 | 6.7, 7.5, 7.0 |
| proxy pair: round trip p50, µs | 200, 157, 180 | 210, 231, 202 |
| TUN agent: Gbit/s | 7.1, 8.1, 6.9 | 7.0, 7.1, 6.5 |
| TUN agent: requests a second, 1 client | 5,277, 6,293, 5,828 | 5,002, 5,910, 5,061 |
| TUN agent: requests a second, 50 clients | 90,909, 90,634, 94,637 | 75,949, 104,530, 82,305 |
| XDP: CPU µs a connection | 24.3, 22.5, 22.2 | 23.2, 22.8, 20.0 |
| XDP with plain peers: the same | 19.6, 18.4, 21.4 | 24.0, 21.1, 17.8 |

One library stream is 19% slower in the median, and the two builds' ranges do not overlap. The proxy pair is 9% slower, and its round trip 17% longer. The other ranges overlap. No single fix was identified as the cause.
`forwarding` was skipped, because nginx was not installed.

## The last corrections

The same method compared `cd7cb07` with `dd1e8f8`, with one round of each benchmark in a run, and at most 2 s of CPU steal. Every storm kept its promises.

| figure | `cd7cb07` | `dd1e8f8` |
|---|---|---|
| storm: longest recovery, ms | 301, 233, 284 | 261, 291, 341 |
| storm: gateways, CPU-s | 151, 149, 160 | 155, 150, 158 |
| library: Gbit/s | 12.5, 11.4, 11.8 | 7.6, 10.6, 9.9 |
| library: CPU-s a GiB | 1.79, 1.93, 1.75 | 2.67, 2.02, 2.12 |
| proxy pair: Gbit/s | 8.7, 9.1, 8.3 | 6.1, 8.2, 8.5 |
| proxy pair: round trip p50, µs | 172, 170, 164 | 227, 183, 175 |
| TUN agent: Gbit/s | 8.6, 7.5, 7.5 | 5.7, 7.6, 7.5 |
| TUN agent: requests a second, 50 clients | 91,324, 104,895, 73,082 | 77,922, 78,637, 101,351 |

One library stream is another 16% slower in the median, with ranges that do not overlap, and the proxy pair's round trip is 8% longer. The newer build's first run was slow in all three benchmarks. The storm's medians are within the old ranges. XDP and plain peers were not timed.

## All corrections together

The same method compared `e52f8e1` with `2ae139a` in `storm`, with at most 3 s of CPU steal. Every run kept its promises.

| figure | `e52f8e1` | `2ae139a` |
|---|---|---|
| longest recovery, ms | 233, 245, 316 | 300, 287, 292 |
| stall p99.9, ms | 328, 350, 399 | 391, 393, 387 |
| gateways, CPU-s | 151, 146, 155 | 147, 150, 166 |
| endpoints, CPU-s | 224, 218, 233 | 221, 226, 252 |

The median of the longest recovery is 19% later, and within the old range. The fixes after `dd1e8f8` to `serve`, the library, the TUN agent and plain flows were not timed on their own paths.
[Single runs](earlier-measurements.md#version-031) of the other scenarios followed. The longest recoveries of `storm`, `storm-ecmp` and `storm-nat` were 345, 799 and 1,238 ms, and the last refused 391 connections. An earlier `real-faults`, at `cecdd6e` beside a load average of 88 and without its two periods of loss, had missed P4 for 66 flows; those listed were in its sweep.

## Epochs, derived keys and generations

`storm` ran three times alternately at `3f6236b` and `1d30f33`, on an idle 32-core VM. All six runs passed. No difference exceeds the spread of the runs.

| | 0.3.1 | `1d30f33` |
|---|---|---|
| stall p99.9, ms | 381, 432, 360 | 350, 422, 346 |
| longest recovery, ms | 250, 340, 242 | 256, 324, 254 |
| gateway CPU for a flow, µs | 13.2, 14.1, 13.2 | 12.8, 14.0, 13.0 |

## The library's stream, measured again

The two losses of 19% and 16% above had been multiplied to about 30%, but the versions at the two ends were never compared with each other. `e52f8e1` and `3f6236b` then ran alternately six times on an idle 32-core VM without CPU steal.
Each run had one measurement on all cores and one on six, each the median of three rounds of 0.7 s.

| Gbit/s | `e52f8e1` | `3f6236b` |
|---|---|---|
| all cores | 13.3, 14.7, 10.5, 11.5, 10.9, 13.4 | 12.2, 13.9, 13.7, 12.1, 13.2, 10.9 |
| six cores | 15.5, 15.2, 13.4, 11.1, 11.6, 12.9 | 15.0, 12.5, 13.5, 13.6, 13.4, 13.5 |
| median | 13.1 | 13.5 |

So there is no loss to win back. One binary varies from 10.5 to 15.5 Gbit/s between runs, and three runs of each cannot resolve 19%. The first two tables also had the same warning: `5e3558e` measured 10.8, and the later `cd7cb07` 11.8.
Profiles of the two builds agree too: the user code of each of the three threads has the same share to within half a percentage point.
