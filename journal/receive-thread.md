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
