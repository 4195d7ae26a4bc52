# Where the time of a plain storm goes on one machine

`storm-plain` and `push-storm-plain` run with `--xdp` on 32-core VMs. *Zen 5* has Linux 7.3 and ran other work at idle priority. *Zen 3* has Linux 6.18 and ran nothing else.
Times are in ms. A *short copy* of a scenario opens its flows in half of the time. Unless a row has several figures, it is one run, and equal builds differ by 15%.

## The limit

A device resends after 200 ms, and its answer needs 24 more, so the least stall is **224 ms**. A push needs no timeout, since it starts when the routers have moved.

The machine has a higher limit. A flow is four frames into a gateway and four out, and all of them share its cores. In the saturated 250 ms of a storm on Zen 5, after the changes to the lab:

| threads | core-ms | share of 32 cores |
|---|---|---|
| computing: backends | 1,450 | 18% |
| devices | 1,200 | 15% |
| the gateways' receive threads; workers | 1,500; 280 | 19%; 4% |
| sending: input adapters; output adapters | 1,120; 1,080 | 14%; 13% |
| other | 370 | 5% |
| idle, while about 25 threads wait for a core | 1,000 | 12% |

The resends arrive from 200 to 400 ms, and the machine needs until about 550 to finish them. The last flow was due at 200, so **even perfect order gives about 350 ms on Zen 5**, and about 500 on Zen 3.

## The phases

Each cell is p50 / p90 / p99 / p99.9 / last of `storm-plain` on Zen 5.

| phase | `d3a869f0` | with the changes below, the median run of three |
|---|---|---|
| the generator's lateness | 0 / 1 / 2 / 6 / 7 | 0 / 2 / 5 / 6 / 7 |
| until it is sent to a survivor | 202 / 265 / 318 / 410 / 747 | 203 / 280 / 323 / 335 / 337 |
| from then until the response | 103 / 196 / 255 / 271 / 298 | 54 / 97 / 141 / 159 / 186 |
| **stall** | **315 / 438 / 508 / 541 / 775** | **273 / 352 / 395 / 422 / 438** |
| finished, from the kill | 418 / 581 / 649 / 663 / 837 | 374 / 502 / 546 / 561 / 566 |

The program recovered over 99% of the misses throughout, so no worker's queue is involved. The last were last for four reasons, all of them the lab's.

| cause | evidence | change |
|---|---|---|
| A killed gateway got frames until its process was reaped. | Its receive threads and adapters took five cores for 260 ms. | The trunk disconnects it with the signal. |
| A real-time adapter always wakes on its previous core. | In the push storm, a runnable backend thread got 17% of its core while seven cores' worth was idle, and finished 250 ms after the typical one. | Adapters have the shortest time slice and a nice value of -5. |
| A card's moderation timer is hardware, and the veth's costs about 15 µs. Output adapters woke twice as often as their receivers. | At 340,000 frames a second, the receive threads took 2.3 cores and the adapters 2.9. | One timer of 100 µs instead of two of 50, and output every 1 ms. |
| A device shard paused whenever its tables doubled. | The slowest flows had been opened as number 194,000 and 392,000, which is 16,384 and 32,768 in each of 12 shards. Their first timeout was up to 716 ms, and they set the p99.9. | A shard reserves its tables. |

That the pause is a copy into memory that the VM's host had not yet mapped is an inference.

### The late generator was no regression in the agent

[An earlier comparison](cost-of-data-fixes.md) had the generator 240 ms late. The same commit was 107 and 119 ms late on Zen 3. Each late flow belonged to one of two shards, and the lateness jumped to 100 ms, at which a starved shard starts to catch up and offers no load.
Version 0.4.0 does that too: 749, 118 and 330 ms in the runs below. The dead gateway took its cores in just those 200 ms. Fed, it left the generator 45 and 20 ms late, and disconnected, 2 to 10 in eleven runs.

## Each change

| test bed; short copies | before | after |
|---|---|---|
| Disconnecting, Zen 3: stall p99.9 | 651; 1,016 | 836, so no gain is shown |
| The timer, Zen 3: gateways' CPU-seconds | 87.2; 87.2 | 77.1; 78.4; 77.6 |
| Output every 1 ms, Zen 3: the trunk's CPU-seconds | 87.5 | 76.4; 73.5 |
| No real-time priority: `storm-plain` on Zen 3, at a nice value of -10; the push storm on Zen 5, at -20 and with the timer | 741, 848; 451 | 618; 204 |
| Reserved tables, Zen 5: p99.9 of the time until the resend | 529; 762; 625 | 409; 296; 465; 391 |

The timer's cost counts as the gateways', so **their CPU time with `--xdp` has fallen by a tenth without any change in them.**

| product | measure | before | after |
|---|---|---|---|
| A slab whose prefetch reads no entry, and timers that are sorted by block instead of popped from a heap | endpoints' CPU-seconds for 200,000 busy flows on 8 cores, three alternating runs, with the reserved tables too | 16.3; 16.7; 16.7 | 14.4; 15.3; 15.6 |
| the slab | core-ms in the loops that prefetch, in a storm's profile | 550 | about 400 |
| the timers | core-ms in the heap and the search for a block | 220 | 100, without the sort |
| One function for each frame type, instead of one of 70 KB whose epilogue moved the fields of all types | share of the endpoints' samples | 2.2% | 0.5% |
| No allocation for one lost segment | share of the allocator in them | 4.3% | 3.9% |

The last two together gave 15.3, 15.2 and 15.0 CPU-seconds, which is within the noise. None adds memory to an idle flow, and the endpoints' peak is unchanged. A sender has 16 more bytes.
Forwarding in the program is untouched, and was not timed.

## What did not help

- **No moderation timer** saves the most CPU at a low load, 68 CPU-seconds against 77. In a storm, a receive thread then lands on its adapter's core and preempts it for each frame, 430,000 times a second.
- **A nice value of -20** made the kernel balance weighted load by putting the device threads on two or three cores: a p99 of 514 ms, against 408 with -10. With 0, adapters waited and their TAP devices dropped frames. They did so once with -10 too, so that queue is now twice as long.
- **A queue of 65,536 frames** is out of range for a TAP device. It was committed without a run, and broke `--xdp` on the main branch for a few minutes.
- **A higher weight for backends, a short time slice for endpoints, and a nap that lets a busy thread move** gave 408, 428 and 459 against 451. Twice the backend threads and longer wake intervals gained nothing on Zen 3.
- **Batched system calls** were not built. Entry and exit are about a quarter of an adapter's time, and `io_uring` would replace them with calls of its own. A live-frame test run of XDP creates a page pool for each call.
- A prefetch that does not block still waits for address translation and for free miss buffers, so the slab won less than half of what the profile had promised.

## The result

| stall p99.9 | `storm-plain` | the generator's lateness | `push-storm-plain` | lateness |
|---|---|---|---|---|
| Zen 5, `d3a869f0` | 545 | 8 | | |
| Zen 5, these changes; steal of 1 to 2 s a run | 428; 424; 381 | 8; 7; 2 | 238; 289; 230 | 32; 61; 41 |
| Zen 3, 0.4.0; steal of 101, 6 and 14 s | 1,483; 1,180; 827 | 749; 118; 330 | 668; 383; 737 | 257; 161; 220 |
| Zen 3, `ff0f6c9b`; steal of 2, 38 and 2 s | 606; 643; 602 | 4; 5; 3 | 410; 416; 401 | 59; 58; 46 |

The Zen 3 rows alternated, and are short copies with a seed, skew and backend count of 2, 1.0 and 200; 11, 0.3 and 120; and 12, 1.6 and 480. Both later builds also have the gains of that day in the XDP program and the workers. **Most of the difference is the test bed's.** No run violated a promise.

## What stands in the way

- **`storm-plain` misses 400 ms,** narrowly on Zen 5 and by half on Zen 3. The gateways have under a quarter of a saturated machine, and no symbol has over 3% of it.
- **An input adapter is no faster than its gateway.** It takes about 1 µs a frame, 85% of it in the kernel. On Zen 3, the push storm lost 160 to 480 datagrams at the adapters' sockets.
- **`gateway_cpu_us_per_flow` stays null in `storm-plain`,** and rightly. The SYNs that the dead gateway loses return after 1 s, so the background load may change by over a tenth of the storm's cost. The push storm has less of it, and reports 3.2 to 3.7 µs.

The emulated routers already hash a plain server's SYN-ACK with its later segments: the survivors had one miss for each flow of the storm, and hardly any other.
