# What a storm's frame costs the receive thread

All figures are from a 32-core Zen 5 VM with Linux 7.3 that other work kept busy, unless a section says otherwise. Each run had eight cores to itself.

## Where the time goes

`storm-one-core-overloaded --xdp` at `d3a869f0`, sampled at 10 kHz. The survivor's core was never idle from the burst to the last flow, so the stall is its CPU time. The generator was 106 ms late, and the machine's steal was 0.9 s.

| ms | p50 | p99 | p99.9 | last |
|---|---|---|---|---|
| recovery | 651 | 1,221 | 1,253 | 1,254 |
| stall | 774 | 1,335 | 1,352 | 1,356 |

The last flows were last because they were at the end of one queue. The second column below is a copy of `storm-plain-per-core` with one survivor, 60,000 flows and 200 backends, whose p99.9 was 391 ms.

| ns a flow, which is four frames | agents | plain peers |
|---|---|---|
| the worker | 4,410 | 270 |
| **the receive thread** | **4,490** | **4,270** |
| of that, the lookup and translation, or the holder's bucket | 1,270 | 1,030 |
| ChaCha20 and SipHash | 400 | 80 |
| the rest of the program | 600 | 1,510 |
| its copies, clock and routes | 750 | 770 |
| the kernel's veth, redirect, timer and sockets | 1,470 | 880 |

**Roofline.** A chain of random loads takes 5 ns a load in 256 KiB, 14 in 1 MiB, 130 in 4 MiB and 210 in 64 MiB. With huge pages the last two are 126 and 165. So the third-level cache is of no use here, and
[the earlier guess](plain-storm-queries.md#where-the-flows-wait) that the pages' size matters explains only a fifth. The 4,400 instructions that open a backup take 280 ns, or 0.065 each.

| ns a flow | agents | plain peers |
|---|---|---|
| the kernel, at 200 ns for each frame | 800 | 800 |
| loads that depend on one another: three heads, two slots and a parked packet; four buckets | 900 | 1,000 |
| about 10,500 instructions, of which 6,000 are cryptography; about 8,500 | 680 | 550 |
| **the limit of this design** | **2,380** | **2,350** |

## How the changes were timed

Equal builds differed by 10% between runs, which hid every single change. So a build that is not in the repository read the clock at each frame's start, and turned up to eight changes on or off at random every 262 µs.
It added each frame's time to a counter for its kind and its switches, and a least-squares fit gave each change's gain. A switch that did nothing got within 10 ns of 0, and at worst 30, among 55,000 frames. The times include the kernel's loop and about 50 ns for that clock.

The loads were the plain storm above, the agents' storm with 100,000 or 150,000 flows, and `benches/recovery.rs`, whose 1,000 backends miss the cache and whose parked packets do not. Each figure is one run.

| ns a frame, before most changes | hit | miss that is parked | miss for the worker | answer |
|---|---|---|---|---|
| agents | 720 to 750 | 910 to 970 in the benchmark | 690 | 1,270 to 1,440 |
| plain peers: from the peer; to it | 1,040 to 1,080; 720 to 750 | 1,260 to 1,410 | | 1,210 to 1,270 |

## What gained

| change | gain in ns |
|---|---|
| A claim loads its flow's bucket together with its parked packet. The lookup's id has the bucket's index for that. | 120, 98 for the bucket; 56, 93 for the packet |
| A claimed segment does not read the clock or check its prefix again. | about 35 and 50, from the switches below |
| A peer's segment loads its bucket before it checks its prefix. | 35, 12 for a hit. A SYN lost 370, and is exempt. |
| The sum of the tunnel's header is of a copy. The frame's headroom is a new cache line, and a read of it waited until the writes had that line. | 19, 24 for a hit; 33, 10 for a claim |
| An agent's packet loads its receiver's directory entry together with its chain's head. | 55, 77 for a miss in the benchmark; 2 to 8 for a hit |
| A miss loads the rest of its frame before the copy. | 51, 21 |
| The Ethernet, IP and UDP checksums are computed from values. | see below |
| A grant's bucket depends on the endpoint's identifier, and not on its secret, so both load at once. | see below |

Three later runs of each storm had one switch for each commit. The last one's switch restored only the dependency, and not the old index. None of them uses memory.

| ns a flow | plain peers | agents |
|---|---|---|
| without the three | 4,860; 5,110; 5,510 | 3,440; 3,810; 3,960 |
| gain of `2abb43b0`: the checksums | 45; 83; 108 | −2; 24; 22 |
| `0eb3e744`: the concurrent loads, and the claim's two skipped steps | 306; 263; 322 | 93; 85; 120 |
| `597704a6`: the grant | 83; 130; 82 | |
| **together** | **8.9%; 9.3%; 9.3%** | **2.6%; 2.9%; 3.6%** |

The stall does not resolve that. With one lab, the plain storm's p99.9 was 342 and 346 ms for the gateway of `d3a869f0`, and 342 and 641 for that of `926c9a90`, whose second figure is of a run in which the trunk lost 64 datagrams. With the older lab it was 432 and 477 against 291 and 483.

**A ring's interrupt.** The kernel interrupts its own core for each record that finds the reader caught up, even if that worker is running or waiting for a batch. The worker now publishes a position that is one byte behind, unless it is about to block.
One build with a switch ran each pair on the same cores.

| | before | after |
|---|---|---|
| `benches/connections.rs`, `xdp`: µs a connection | 24.0; 26.2; 25.8 | 23.1; 24.8; 24.7 |
| its receive threads | 13.8; 15.0; 14.8 | 13.1; 14.2; 13.9 |
| `plain-xdp` | 22.4; 23.2; 21.4 | 22.0; 22.8; 23.5 |
| its receive threads | 13.8; 13.9; 13.5 | 12.6; 12.8; 13.5 |
| ms in those interrupts while 210,000 flows open and 100,000 recover; in context switches | 347; 769 | 76; 969 |

The three pairs ran at the same time, so they share the machine's noise. The gain is about 5% of the receive threads, and at 5,000 connections a second it is none, since the worker then blocks for each packet.

**The verifier's margin.** These changes took the program from 460,000 to 500,000 of the verifier's million instructions on Linux 6.12. The checks of a trailer and of a seal are now exported functions, which it verifies once.
That leaves 213,000 on 6.12 and 216,000 on 6.1, against 297,000 there before. It costs an answer two calls, which were not timed. Debian's kernels ran in QEMU, with both underlay versions.
Three forms of the first function failed on 6.1 alone. The compiler had spilled the bound of SipHash's loop, and the likely cause is that this verifier ends the loop only after it has narrowed that register to a constant.

## What did not

| attempt | result in ns |
|---|---|
| Load the vacant slot before a miss is parked | **Lost** 79 and 101 for a plain miss, and 17 and 24 for an agent's. The writes had not waited for their lines, and a load does. |
| Load it beside the bucket, for every segment; the same beside a chain's head | A miss gained 9 and 10, and a hit lost 46 and 23 to 34. |
| Load an answer's parked packet before its seal is opened | From a gain of 36 to a loss of 16 in a storm, and a loss of 32 to 63 in the benchmark. |
| Load all of every frame beside the chain's head | A miss gained 26 to 55, and a hit in a storm lost 16. |
| Give plain misses consecutive slots | A miss gained 45 and 62, which is 1% of a flow. It needs a counter for each CPU and another hash of the slots. |
| Copy short packets by a loop in place of the kernel's helpers | An agent's flow gained 40 to 110, and a plain one about 15. The IPv6 program then exceeded the stack on Linux 6.1. |
| Unlock a slot with a plain store, as x86 allows | 20 for each of two frames. Other processors would run untested code. |
| Other instruction schedulers of LLVM | ChaCha20's double round went from 301 instructions to 280. Without spills it has 160. |

A switch that skipped a step gave the most that any change to it could gain. The clock takes 30 ns a frame, but the coarse clock would extend a lease by as long as its tick is late.
The route takes 20 to 50 ns. In a directory entry it would need a second cache line, which among 3,000 backends costs more.

Another allocator, fat LTO and huge pages for the heap had [failed](storm.md) [before](hits-first.md), and were not tried again. Page faults took 8% of the worker's time in the agents' storm, and `malloc` under 1%.

## Forwarding

The program's source at `d3a869f0` is that of 0.4.0, and the benchmark shows only noise between them. These are thousands of packets for each CPU-second, at load averages of 33 to 108.

| | 0.4.0 | `d3a869f0` | `926c9a90` |
|---|---|---|---|
| agents, 300,000 flows, alternating | 1,145; 1,095; 1,200 | 1,152; 1,274; 1,085 | |
| plain peers, the same | 1,265; 1,241; 1,297 | 1,080; 1,091; 764 | |
| agents, 150,000 flows, three at once | 1,289; 1,296; 1,417 | 1,124; 1,133; 1,089 | 1,239; 1,183; 1,303 |
| plain peers, the same | 1,126; 1,130; 1,101 | 1,233; 1,229; 1,150 | 1,202; 1,256; failed |

The failed run's message was not kept, and its cause is unknown. Twenty further runs of that build passed, with 1,118 to 1,326, beside four of `d3a869f0` with 1,092 to 1,417.

## What stands in the way

In a later profile of the agents' storm, at `926c9a90`, the receive thread took 3,320 ns a flow and the stall p99.9 was 717 ms, after the changes to [the worker](worker-miss-cost.md) and the lab too. That is 1.4 times the limit above. Its copy of the scenario opened the flows sooner, and had also given 713 at `d3a869f0` in a quiet minute.
The heads and slots took 810 ns, the kernel 710, the cryptography 370 and the answer's frame and slot 200.

- **A frame's loads depend on one another, and BPF cannot hide them.** It has no prefetch instruction and sees one frame at a time. A load stops the processor after about 450 further instructions, which are 30 ns of a miss's 130 to 300.
  A worker hides the same misses by batches.
- **BPF has no rotation and no vectors,** so opening a backup takes 6,000 instructions. A cheaper seal is a new format, which 0.4.0 could not read.
- **At a moderate load, wake-ups are most of the thread.** Before the burst of `storm-plain`, 58% of its time was in the writes that raise interrupts, and during the burst 12%. Longer turns of the workers would save those, and delay every handshake.
