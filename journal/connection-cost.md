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

## Result: four misses

At a load average of 24 to 43, XDP takes 38.7 µs and sockets 74.3, against 68.9 for nftables with conntrackd and 128 for HAProxy. That is 0.56 and 1.08 of the first, and 0.30 and 0.58 of the second.

XDP is 17 µs above its roofline, and 35% of its profile is sleeping and waking: with 72 connections in flight, the two receive threads and the worker wake for a few frames each.
`max_batch_delay = 0` was tried, in one run with interference on its cores: 57 µs for XDP and 81 for sockets, so no gain.

Not tried: a window larger than a veth's ring allows, interrupt coalescing on the gateway's devices, and AF_XDP for the two handshake packets. Only the last could reach a tenth of HAProxy.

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
