# The TUN agent in a storm

## Problem

With Linux's TCP at both ends, and 200,000 flows sending within 200 ms of a gateway's death, the stall p99.9 at `a584a08` was 3,450 to 3,790 ms. Behind nftables with conntrackd it was 1,690 to 1,810.
Our hosts used 39 to 59 s of CPU, against 27 to 30. The first guess was the agent's structure: every packet crosses user space twice, and its threads share a lock.

Figures are from `cargo bench --bench failover` on a 32-core VM, three alternating runs each, unless they say otherwise.

## Roofline and profile

An exchange is four packets: request, ACK, response, ACK. On cold sockets Linux alone spends 62 to 73 µs of host CPU on it, so 21 cores need 0.6 to 0.7 s for the storm.
A TUN agent must add eight system calls of at least 0.24 µs, and their copies. It can save most of the per-packet cost of the network, because a datagram holds seven packets. So parity is possible.

A profile on a busy machine refuted the guess. No lock appeared. The agent's largest functions were three cache misses, together 9% of its thread; most of the rest was the kernel's TCP, which runs inside its `write`.
The counters had the cause: **800,000 packets dropped at the devices, and 579,000 retransmissions.** A turn wrote up to thousands of packets, each drawing an ACK, and then read 64.
The agent cannot resend what it never read, so each drop cost a retransmission timeout.

## What each change gains alone

Each row turns one change off and leaves the others on.

| change | senders | p99.9 without, ms | with | host CPU without, s | with |
|---|---|---|---|---|---|
| nice −10 | 200,000 | 1,570, 1,465, 1,412 | 962, 1,225, 992 | 34.4, 32.1, 30.7 | 20.3, 22.3, 20.8 |
| turns of 1 ms while idle flows resume | 50,000 of 50,000 | 128, 133, 144 | 87, 73, 76 | 4.8, 4.7, 4.7 | 4.0, 3.8, 3.9 |
| | 200,000 | 828, 1,371, 1,029 | 962, 1,225, 992 | 18.7, 27.3, 20.5 | 20.3, 22.3, 20.8 |
| prefetching flows | 50,000 | 82, 91, 116 | 94, 89, 117 | 4.0, 4.1, 4.6 | 4.1, 4.0, 4.3 |
| | 200,000 | 1,093, 1,004, 976 | 962, 1,225, 992 | 24.3, 21.2, 19.6 | 20.3, 22.3, 20.8 |
| omitting an ACK that data follows in one batch | 50,000 | 90, 95, 114 | 94, 89, 117 | 4.0, 4.2, 4.3 | 4.1, 4.0, 4.3 |
| | 200,000 | 854, 1,030, 716 | 962, 1,225, 992 | 18.8, 21.0, 15.6 | 20.3, 22.3, 20.8 |

- **Draining the device first, with a queue of 32,767,** came before all of these. In one pair of runs on a busy machine, at a fifth of the size, drops went from 64,652 to 0 and the p99.9 from 879 to 354 ms.
- **Priority** is the largest gain in the table. A softirq preempts programs, so a saturated host finishes old requests before it starts new ones. At equal priority the answers waited in the agent's socket
  past TCP's 200 ms, and there were 600,000 retransmissions for 200,000.
- **Longer turns** pay below saturation, where wake-ups are the cost. 2 ms gained only 2 to 5% more. They would slow a client that sends as soon as it is answered, so only flows that were idle for 50 ms start them.
- **Prefetching** removed the misses from the profile, but the CPU totals are within their noise. It stays because the median stall at 50,000 was lower in each pair: 16, 14 and 22 ms against 21, 21 and 28.
- **Omitting ACKs** seemed to save a third of the CPU when it was first tried together with longer turns. Alone it gains nothing. It was added in `8dc6798` and removed in `dfb07d3`.

## Two surprises

**The longer queue cost 200 MB for each device.** Starting 32 agents took 8 s, spent zeroing pages: `pfifo_fast` has three rings of that length for each of 256 possible queues. The device now has no qdisc.

**XDP gateways were ten times slower:** a p99.9 of 10.6 s in two runs, and a third failed to open its flows. They ask for one packet a datagram, and the benchmark gave them one receive queue.
The agent now bundles anyway while it takes long turns. With a queue for each core, at a seventh of the size on a busy machine, that alone took the p99.9 from 2,407 and 3,405 ms to 896 and 1,433.
At `6823981` they still took 2,230 ms (worst 2,377), against 1,392 (1,550) on sockets and the peer's 1,686 (1,742), on a VM whose host was short of CPU. Two more causes were found.
The benchmark's veth dropped up to 18% of the frames at its ring of 256 (`a620f21`). And retransmissions ended the long turns, so half of the datagrams had one packet (`1d2efde`).
The runs that timed these two separately were lost. With both, XDP is level with sockets or ahead.

The other design, [a tc program](tc-program.md), was built later and lost.

## Every run at `2650894`

This commit also has the host's resend budget. No flow broke.

| senders | p99.9, ms: peer | sockets | XDP | host CPU, s: peer | sockets | XDP |
|---|---|---|---|---|---|---|
| 10,000 | 214, 214, 214 | 47, 50, 49 | 51, 55, 45 | 1.5, 1.5, 1.6 | 3.0, 3.1, 3.1 | 3.3, 3.2, 3.4 |
| 50,000 | 219, 217, 221 | 97, 82, 88 | 80, 77, 89 | 3.4, 3.1, 3.3 | 3.9, 3.9, 4.1 | 4.1, 4.0, 4.1 |
| 50,000, no fault | 4, 5, 40 | 21, 27, 19 | 20, 16, 17 | 3.2, 3.4, 3.5 | 3.9, 4.0, 4.0 | 4.0, 4.0, 4.0 |
| 200,000 | 1,260, 1,193, 1,460 | 1,063, 746, 1,126 | 920, 740, 828 | 18.2, 18.4, 18.7 | 21.1, 16.1, 24.3 | 19.0, 16.1, 18.3 |

On sockets the CPU time of the last row follows its retransmissions: 258,000, 29,000 and 363,000. The peer has 559,000 to 586,000.

## One client

A round trip passes three processes where HAProxy is one. With a sleeping gateway one Redis client made 4,198, 4,392 and 4,050 requests a second, and with a polling one 5,787, 6,262 and 5,476.
So a worker polls by default while it has few peers (`3c5c0e8`).

**Roofline.** Tracepoints divide a polled round trip of 175 µs into 72 for waking Redis and its client, 28 for their own work, 18 for the veths and the router, and 57 for six crossings of a Pumice process.
A crossing is a `ppoll`, a read and a write of data from another core's cache. HAProxy takes 167 to 223 µs, so user space can only be level with it. XDP removes two crossings, and the tc program four.

**Polling could fail to start.** On a busy VM the same trace had a median of 150 to 200 µs in some periods and 450 to 660 in others, in which all three processes slept at every packet.
Their wake-ups made the gaps longer than the 500 µs below which polling starts. Since `1323f44` the limit is three times as long until 8 polls have succeeded. Traffic that polling does not shorten then fails a poll and backs off.

| requests/s, alternating | before | after | HAProxy |
|---|---|---|---|
| 8 cores of a busy VM | 1,169, 4,346, 5,013, 5,249, 5,219 | 1,704, 5,063, 5,814, 6,250, 6,435 | 3,911, 5,255, 4,361, 4,188, 4,225 |
| a quiet VM | 5,107, 4,823, 5,871 | 5,324, 4,789, 5,858 | 4,484, 4,914, 6,006 beside the first; 5,552, 4,948, 5,506 beside the second |

It gains 16% or more in each pair on the busy VM, and nothing on the quiet one. There the proxy pair's CPU time for a round trip stayed within its noise: 349 to 454 µs before and 369 to 454 after with pauses of 0.3 ms,
and 378 to 476 against 382 to 461 for 32 clients with pauses of 16 ms.

## Beside 0.1.0

`--bench stream` and `--bench monitoring` gave worse figures than those published for `8a788f8`: 11.0 Gbit/s through the library for 14.1, and 9.1 µs to open a flow for 7.1 to 7.6.
Those were from another VM, so the two commits ran alternately on 8 cores of a busy one.

| | `8a788f8` | `6bb2ea9` with `1323f44` |
|---|---|---|
| library, Gbit/s | 6.5, 6.7, 3.5 | 6.1, 4.3, 5.8 |
| its CPU s/GiB | 2.91, 2.85, 2.51 | 3.09, 3.23, 3.40 |
| proxy pair, Gbit/s | 5.4, 4.3, 2.5 | 4.5, 3.9, 5.2 |
| its CPU s/GiB | 4.83, 4.28, 4.66 | 5.26, 4.88, 4.94 |
| gateway µs to open a flow | 9.3, 8.8, 9.1 | 9.9, 10.4, 9.5 |
| the same under `perf` | 9.6, 9.1, 9.0 | 10.5, 11.1, 11.2 |

The rates overlap, and the CPU times are about a tenth higher. Profiles show no single cause: a stream makes as many transmissions for each byte, and no function has a tenth of the time of opening flows. It was not recovered.

## Left open

- Up to 363,000 retransmissions remain in the saturated storm, caused by queues longer than TCP's minimum timeout. A higher `rto_min` on the device's routes should remove them, but would slow real loss recovery. It was not tried.
- One stream through an XDP gateway reaches a third of HAProxy's rate on veth.
