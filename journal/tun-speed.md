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
XDP gateways are still slower than sockets in this storm, and the cause of the rest is not known.

## The tc program was not built

It would carry established flows in the kernel, with a datagram for each packet. So its best case is plain Linux's cost plus encapsulation, and the agents already use 1.0 to 1.2 times the peer's host CPU
in the saturated storm (20.3, 22.3 and 20.8 s against 20.7, 19.4 and 17.7). It would gain at light load, where wake-ups make ours 1.6 to 2.3 times, and for a single client's round trip.
It would also be a second data path, which must still notice a silent gateway.

## Left open

- 200,000 retransmissions remain in the saturated storm, caused by queues longer than TCP's minimum timeout. A higher `rto_min` on the device's routes should remove them, but would slow real loss recovery. It was not tried.
- One Redis client is slower than through HAProxy unless the gateway polls or uses XDP, because a round trip passes three processes for one.
- The last series ran while the VM's host withheld 54 to 184 s of CPU in each group of five runs. Its spread is much wider than the table's; [Performance](../docs/performance.md) has both.
