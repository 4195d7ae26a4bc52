# The endpoints' side of the storm

## Problem

After [the first round](storm.md), a recovered flow cost about 11 µs in the backend and 11 µs in the device generator. One machine plays every role, so that was
two thirds of the storm's CPU, and the generator ran late: storm arrival was 315 ms for a burst of 200. The aim was to halve both costs.
[storm-ecmp.md](storm-ecmp.md) has the storm behind routers.

**Full** runs are `storm` on an otherwise idle 32-vCPU VM. **Quarter** runs are `storm-quarter` on 8 cores. Times are milliseconds.

## Roofline

A pointer chase through 256 MiB on this VM, while it was busy:

| | 4 KiB pages | huge pages |
|---|---|---|
| a load that depends on the previous one | 576 ns | 297 ns |
| an independent load | 27 ns | 14 ns |
| first touch, for each 4 KiB | 2.5 µs | 13 µs |

So a dependent miss costs as much as twenty prefetched lines, and the number of allocations of a flow matters more than their size.
A device's flow is about 20 cache lines in four tables, and is visited four times: request, resend, response and delayed ACK. With everything prefetched that is
80 × 14 ns, about 1 µs. Its kernel work is three datagrams out and one in. A gateway must read one packet a datagram, so the kernel splits each run in the sender's time: about 4 µs in all.
**The floor is about 5 µs for a device.** A backend shares its datagrams, and at about three flows in each its floor is near 3 µs.

## What the profile said

- A request that was resent had five allocations: the sender, its bytes, its scoreboard, and two for the retransmission queue. The load generator added two. Each was a dependent miss when the answer came.
- Most timers are stale by the time that they fire, and each loaded its flow to find that out.
- A backend has few flows in a turn, so its time went to its own cold state: the trees of two timer queues and of a delay queue that delayed nothing.
- During a burst an exchange is always due by the end of a turn. The load threads therefore never slept, and ran at 100% on batches of a few flows.

## Each change

Each row adds one change to the row above. Quarter runs, four at a time on one VM, in random order, three for each row and six for the first. All passed.
The figure is the endpoints' CPU in the whole run. The host was overcommitted, and the stalls of one binary varied twofold, so they are left out.

| change | commit | CPU, s: median (range) | its own gain |
|---|---|---|---|
| start | `35f28b3` | 59.9 (58.8 to 60.9) | |
| a short message, its segment and the open exchange are inline: one allocation, not seven | `182d94b` | 58.8 (57.9 to 60.4) | within the noise |
| a bit for each flow says whether its timer entries are worth a visit | `2ebd1c8` | 57.5 (54.3 to 57.7) | 2% |
| device datagrams leave in ticks of 1 ms, merged when late, and contiguous | `7138459` | 59.4 (55.1 to 59.8) | none shown |
| distant timers stay unsorted in blocks of 16 ms | `9ae956d` | 55.3 (53.2 to 57.3) | 4 to 7% |
| no delay queue on a link without delay | `0339b06` | 56.7 (51.8 to 57.9) | none shown |
| load threads sleep between the turns of a burst | `477c1a2` | 54.0 (53.3 to 54.4) | within the noise |
| a timer's block is found by one guess | `c5aba84` | 55.2 (53.0 to 55.6) | none shown |
| a busy thread with several endpoints wakes every 3 ms | `cae66c8` | 53.3 (52.9 to 53.9) | 3% |
| a delayed host's batches are bounded in bytes | `61f8463` | 51.9 (51.5 to 52.3) | 3% |
| huge pages for every heap | `d810982` | 50.1 (49.8 to 50.7) | 3% |

Together that is 16%. Most of a run is the slow opening of its flows, where the cost is wake-ups, so this measure dilutes the changes that act in a burst.
The CPU of the 1.5 s around the storm was recorded too, but it varied by 20% with the retransmissions and separates no row. The three changes with no gain shown stay on the strength of the profile alone.

**The cost of a flow was not halved.** At `477c1a2`, from one profile each, less the background load:

| µs for each recovered flow | device | backend |
|---|---|---|
| quarter, first round | 11 | 11 |
| quarter | 7.6 | 6.7 |
| full, with all 32 vCPUs busy and 300,000 repeated segments | 13 | 11 |

Not in that series: `39e010b` gives the busiest server a thread of its own, and matters only with outbound flows. With it and the last four rows, the busiest server thread of a quarter-size
outbound storm took 189 and 138 ms of the storm's 500, against 209 and 216 before, on a busy machine.

## Full runs

`35f28b3` against `477c1a2`, which has the first six changes, alternately. Both have the gateway of the first round.

| | before | after |
|---|---|---|
| endpoints' CPU in the whole run, s | 214, 209, 201 | 189, 176, 183 |
| storm arrival | 331, 339, 333 | 306, 275, 262 |
| stall p99.9 | 358, 426, 397 | 455, 408, 416 |
| recovery max | 176, 301, 210 | 285, 263, 288 |

**The stall did not improve, and recovery got worse.** The 12 surviving workers were 99% busy for 400 ms either way. A late generator had kept part of the queue in the devices, where it
does not count as recovery. The last "after" run was profiled. Single runs of the "after" binary, from the same series:

| variant | endpoints' CPU, s | arrival | stall p99.9 | recovery max | verdict |
|---|---|---|---|---|---|
| backends wake every 2 ms | 167 | 260 | 375 | 247 | kept, as `cae66c8`, only while they are busy |
| huge pages for every heap (`top_pad`) | 166 | 277 | 436 | 313 | kept, as `d810982`; the endpoints' resident size grows 14% |
| 8 threads for each role, not 12 | 162 | 407 | 352 | 111 | rejected: it meets the recovery target only by offering the storm more slowly |

## Failures and wrong guesses

- **That cheaper endpoints would shorten the stall.** They were two thirds of the CPU, but the workers are 12 threads, and no idle core helps them.
- **Waking every busy thread less often, devices too.** On a busy machine the median exchange of `drain-and-scale` took 28 to 31 ms, against 25 to 27 without it, because a device thread also emulates the link. Only threads with several endpoints do it now.
- **That epoll's callback was a large part of a gateway's send.** It is under 2%, so the backends keep epoll.
- **The first run on a new VM is no measurement.** It stalled 696 ms at p99.9, and 2.5 CPU-seconds of its storm were in `allocate_slab` and `clear_page`: the host's faults on memory that the guest had never touched.
  The later sessions first wrote and deleted 24 GB in `/dev/shm`.
- **Counting inline bytes as buffer capacity** broke the test that a connection allocates at most twice its limits. They are not an allocation, and no longer count.
- **Fewer packets.** An exchange is three segments and a short connection seven, which is TCP's minimum with a delayed ACK. Only the repeats could go.

## The bystanders' reference

`storm-no-fault` sent its whole burst through one gateway, a worse overload than the storm. It now takes 300,000 flows from all four. One full run of that, with the first round's gateway,
refused nothing, where the old one refused 1,408. Its bystander p99.9 was 240 ms. That figure is still no fair limit, since without a fault the burst's own exchanges are bystanders.
The class `telemetry` is the same load in both scenarios: 131 ms at p99.9 without the fault, and 182 to 214 ms with it, in that session.

On an overcommitted host even this reference is overloaded: one run at `f511174` had 651 ms for all bystanders and 311 ms for `telemetry`. The burst alone is near the capacity of 32 vCPUs.

## Packets lost in a drain

The report now has `segments_sent` and `segments_received`, counted by the endpoints. SYNs are left out, because a gateway repeats one after a conflict, which would hide a loss.
Six runs of `drain-and-scale`, on 8 cores of a busy machine, each sent 3.62 million segments. Five lost none. One, of an unfinished build, lost 53. Its stalls were long enough for false alarms,
and a device that raises one may try the gateway that has left; that cause is a guess.

The same counters show where a storm's waste is: `storm` needs 10.36 million segments, of which 300,000 die with the gateway.
`storm-acceptor-first` lost 690,000 to 910,000, where about 90,000 are sent before the backends notice. No gateway dropped them. Read from the code: a device whose response waits 65 ms for its ACK
moves to its best other gateway, which is the dead one that it never saw fail. That costs the survivors nothing, so it was left.

## With real one-flow hosts

Once each lab device had a host of its own, the generator ran 140 to 290 ms late in `storm` on a busy machine. During the storm at `c932be7`, workers used about 3.0 CPU-seconds and endpoints 4.1.
None of these was timed alone on a quiet machine, so the profile shares are the only evidence.

| change | evidence | verdict |
|---|---|---|
| A heap for distant timers (`c932be7`) | Every device brings its refresh forward by a random time. `insert_entry` had 255 of 32,000 samples, and left the first 22 symbols. | kept |
| Prefetching each flow's host (`46501ff`) | `send_segments` was the largest symbol, at 2% of all samples, mostly in loads that miss the cache. | kept |
| Transparent huge pages for the heap | 179 and 227 CPU-seconds of endpoints, against 188 without; gateways grew from 216 to over 300 MiB. | rejected: within noise |

Two runs on a starved machine collapsed, with stalls of 13 and 105 s. Both preceded the fix for [a starved device shard](bugs/starved-device-shard.md), which is the likely cause.

## What is left

Half of the generator's time is the kernel's, for datagrams that must reach a gateway one by one. The rest is flat. Shrinking a flow's 20 lines by a third would gain about 4% of the generator,
and replacing the heap of near timers about 2%.
