# The cost of a short connection, and of an evicted flow

## Problem

A connection of eight packets should cost half of what nftables with conntrackd spends, and a tenth of HAProxy. An evicted flow should cost no memory.
The cache's own gauge said that it did not, but nobody had read the resident set.

All figures are from a 32-core EPYC VM that was busy with builds and tests. The load average is given with each, and only figures from one series compare.

## The load

Real TCP stacks would have cost more CPU than the contenders, and Pumice's endpoints cannot talk to HAProxy. So one stateless generator plays both ends, plain or encapsulated.
A device's initial sequence number is its connection's number, and a backend's is a hash of the tuple, as in a SYN cookie. That is enough for Linux's TCP under HAProxy, and makes every acknowledgment a check.

conntrackd is offered a fixed rate, because in a closed loop the NAT would outrun the daemons, and lost events would count as saved work.

## Where the time goes

The guess was the handshake: AES-GCM-SIV twice, several SipHashes and the placement. Wrong: together they are 1.4% of the socket path's profile and 1.5% of the XDP path's.
The cache, with insertion, closing and eviction, is 1.9% and 4.5%. Nothing there was changed.

A packet costs about 8.3 µs through sockets on this machine and 0.83 µs in XDP. So the only lever is the number of packets that reach a worker.

| packets through a worker | roofline |
|---|---|
| sockets: all 8 | 66 µs |
| XDP, passing SYN, SYN-ACK and both FINs | 37 µs |
| XDP, passing SYN and SYN-ACK | 22 µs |
| none | 7 µs, plus the handshake's own work |

## FINs in the program

A FIN went to a worker only so that its entry would get the 1 s timeout.

| option | |
|---|---|
| Pass only the first FIN | Not built. It saves one packet of two. |
| Mark the flow's slot, and let the sweep find it | Not built. The sweep passes an open entry every 75 s, so closed flows would fill the cache. |
| A BPF ring buffer for each worker | Not built. It takes a lock for each FIN, and needs a map of maps. |
| **8,192 slots for each worker, indexed by a hash of the session id** | Chosen. The program needs no atomic instruction, which its target lacks. If the slot is occupied the FIN goes to the worker as before, so overload loses nothing. |

Two CPUs can both see a vacant slot. One flow then stays until its idle timeout, which is safe. With a flow log every FIN still goes to a worker, since the log records its sender.

| µs a connection, alternating, load average 76 to 91 | | | |
|---|---|---|---|
| FINs through the worker | 64.4 | 57.1 | 75.8 |
| FINs in the program | 47.5 | 46.6 | 45.7 |

The medians differ by 28%. The second binary also had about twenty minutes of unrelated commits.

## First result: four misses

At a load average of 24 to 43, XDP takes 38.7 µs and sockets 74.3, against 68.9 for nftables with conntrackd and 128 for HAProxy. That is 0.56 and 1.08 of the first, and 0.30 and 0.58 of the second.

XDP is 17 µs above its roofline, and 35% of its profile is sleeping and waking: with 72 connections in flight, the two receive threads and the worker wake for a few frames each.
`max_batch_delay = 0` was tried, in one run with interference on its cores: 57 µs for XDP and 81 for sockets, so no gain.

Not tried: a window larger than a veth's ring allows, and interrupt coalescing on the gateway's devices.

## The two handshake packets

A second profile, with the core nearly full, gave 43 µs: 31% in the worker's `sendmmsg` for two datagrams, 12% in receiving those two, and 13% in waking the receive threads.

| option | |
|---|---|
| Handle `Accept` in the program | Not built. It needs the backup opened, or state kept from the SYN, which a flood could fill. |
| AF_XDP | Not built. A socket belongs to one queue of a card, and a datagram belongs to the worker of its lane, so workers would share rings under a lock, and a card with fewer queues than workers would not do. |
| `sendmmsg` on a packet socket | Not built. The profile has 1 µs for each message in the system call's wrappers alone. |
| **A packet socket's transmit ring for each worker and interface** (`raw_send`) | Chosen. It uses the program's next hops and header code, and any number of workers can share an interface. |
| **A BPF ring buffer for each worker's `Open` and `Accept`** (`raw_receive`) | Built, and off by default: with it no netfilter rule sees a new connection. A full ring overflows into the socket, so overload is handled as before. |

µs a connection, with the cases alternating:

| | idle VM, four runs | median | busy VM, three runs |
|---|---|---|---|
| before (`66d67c0`) | 38.7, 40.3, 35.0, 40.1 | 39.4 | |
| [one copy of each flow](xdp.md#one-copy-of-each-flow), and batched heartbeats | 33.3, 33.8, 37.6, 35.3 | 34.5 | 42.4, 42.1, 38.8 |
| and `raw_send` | 28.9, 27.3, 29.4, 24.4 | 28.1 | 29.7, 32.9, 33.8 |
| and `raw_receive` | 25.8, 19.3, 27.4, 24.4 | 25.1 | 25.9, 27.7, 31.4 |

`raw_send` saves 19% and 22% in the two series, with no overlap: a send fell from 6.7 µs to 1.9. `raw_receive` saves 11% and 16%. Its ranges overlap, but it was no worse in any of the seven rounds.

Three things needed care. The ring keeps a frame that the device refuses and sends it with the next call, perhaps after a lease has ended, so such frames are made malformed, which the kernel skips.
The kernel verifies only the neighbours that it sends to, so one batch every 250 ms still takes the socket. And each frame has an offload header only so that the kernel copies it, since a veth would otherwise copy the ring's page later; that was taken from the kernel's design, and not measured apart.

What is left of 28 µs, with `raw_send`:

| | µs |
|---|---|
| veth's ring, the program and the redirect, for eight packets | 7.0 |
| waking three threads on one core | 4.5 |
| receiving two datagrams through UDP, which `raw_receive` replaces | 5.2 |
| the worker's own code, of which 1.1 picks the backend, mostly waiting for memory | 5.6 |
| sending two frames | 3.7 |
| 1,000 heartbeats a second, and the rest | 2.0 |

A tenth of HAProxy is about 13 µs. The first two rows and the last are 13.5, so on this machine even a handshake that cost nothing would only just reach it.

## Memory after eviction

| 100,000 flows, one run each | resident bytes a flow | after eviction |
|---|---|---|
| glibc alone | 69.8 | 55.9 |
| `malloc_trim` when the caches have shrunk by an eighth | 69.8 | 4.0 |

The cache frees chunks of 28 kB, but glibc returns only the end of a heap, so one live block above them keeps them resident. What remains is about 0.5 MB, at 300,000 flows too.
Mapping each chunk by itself would not depend on the allocator, but would put system calls into the sans-I/O crate and leave the index's share resident.
The trim runs on the monitor's thread and locks each arena in turn, so a worker that allocates at that moment waits. That pause was not measured.

Measuring conntrack failed three times. The machine's `SUnreclaim` gave 652, −2,641 and −1,208 bytes a flow. The extensions were in `kmalloc-256`, not in `kmalloc-128` as assumed.
And a deleted namespace frees its entries later, so one run saw no growth at all; the benchmark now waits for that.

## A second series that failed

A repeat at a load average of 52 to 55 gave 79.5 µs for conntrackd and 47.5 for XDP (0.60), and then stopped: the kernel under HAProxy sent RSTs to devices. The likely cause is a stall beyond TCP's timeout,
since the stateless generator answers a retransmission as a new segment. That was not confirmed.

## With rings and AF_XDP

[The miss path](miss-path.md) made `raw_receive` the default and replaced the packet socket with AF_XDP. The targets were 0.25 of nftables with conntrackd and 0.1 of HAProxy. Both are missed.

| three alternating rounds at `150ba5e`, quiet VM | µs a connection |
|---|---|
| nftables with conntrackd | 58.5, 48.5, 50.2 |
| HAProxy | 125, 107, 119 |
| XDP | 24.8, 19.0, 18.4 |
| XDP with `--no-batch-delay --rate 70000`, which saturates the core at 47,000 a second | 20.8, 20.7, 21.5 |

The guess that a saturated core would be cheaper was wrong. In a profile of 21 µs, the receive threads take 11, half of it in waking up; the worker takes 8.8, of which 3 are its two sends; heartbeats take 1.
No function of the worker is above 3.5% of the whole. The receive threads alone nearly use up both targets, 12.5 and 11.9 µs, so tuning the worker cannot meet them.
That would take a handshake in the program, and devices with interrupt moderation. Neither was built.
