# The XDP path

## Problem

A cache hit through sockets costs about 8 µs here, of which Pumice's own code is a seventh. Linux NAT forwards the same datagram in 2.2 µs. To be
twice as cheap as that, a hit must not become an `sk_buff` at all. The kernel path then needs the flow cache, the directory and the routes, and
must stop exactly when a worker would. All figures are from a 32-core AMD EPYC VM with Linux 7.3; `docs/performance.md` has the method.

## How entries reach the kernel

The expectation was a BPF hash map with batched updates, and a rule that keeps short flows out because an update is a system call.
A throwaway C program put 300,000 random keys into a table for 1,000,000 (thread CPU time, three runs, busy machine):

| table | ns for one insert | memory |
|---|---|---|
| hash, preallocated, one call each | 1603, 1228, 1344 | 96.8 MB |
| the same, 64 a call | 674, 538, 542 | |
| hash, allocated on demand, one call each | 1991, 2028, 1826 | 43.2 MB: 16.8 MB of buckets and 88 B a flow |
| the same, 64 a call | 1170, 1211, 1156 | |
| **array, memory-mapped, open addressing** | 124, 130, 117 | 64.0 MB |

The array was chosen first, and [later split into chunks](#one-copy-of-each-flow). It is 4 to 16 times cheaper, and it settles three other questions:

- **Every flow deserves an entry.** An insert costs 0.12 µs, and one packet that it keeps from a worker saves over 7 µs. Even the shortest
  connection has a final ACK. So there is no admission rule and no queue of pending updates.
- **Idle eviction needs no scan through system calls.** The program stamps the slot, at most every 67 ms so that a busy flow's cache line is not written for
  each packet, and the worker's sweep reads the stamp of an entry that it is about to evict.
- **A lookup is one cache line**: key, both tuples, both ends and the stamp fit 64 bytes.

Its cost: the memory is taken at the start, so an idle gateway with XDP holds 102 MB by default, and a flow costs 64 B divided by the load factor,
on top of the worker's entry. That missed the target of 96 B a flow: 281 B at 300,000 flows. A table of 8-slot windows without displacement leaves 0.02%, 0.5%, 2.8% and 12% of flows out at 30%, 50%, 70% and 100% load (simulated).

**Torn reads.** A sequence lock needs acquire loads, which BPF has only on recent kernels, and one writer for each slot. Each slot instead carries a 32-bit hash of its
contents. A reader that races a writer sees a mismatch and passes the packet, and so does everyone after two writers collide, until a worker's next hit rewrites the slot.
The directory still uses that table.

## One copy of each flow

The two copies cannot both fit 96 B, so the program must read the worker's own cache, and that memory must follow the flow count.

| option | bytes a flow | |
|---|---|---|
| The fixed array as the only copy | 64 divided by the load: 213 with the default size | Not built. It meets the target only if the operator guesses the flow count within a third, and frees nothing. |
| A BPF hash map, allocated on demand | 88 and the buckets | Measured above: a system call for each insertion, removal and use stamp. |
| A BPF arena | | Not built. Freeing its pages is a kfunc, and those need a GPL-compatible program. |
| Cuckoo hashing, rebuilt at each growth of a quarter | 68 to 85 by arithmetic | Not built. A rebuild holds both tables, and would fall into the storm that causes it. |
| **Dense slots in chunks of 256 KiB behind a map of maps, chained from a fixed array of heads** | 64.7 measured, and 4 for each bucket | Chosen (`03e28b2`, working from `16e80b2`). |

The worker's cache was already dense, in two regions, so its sweep and eviction now run over a trait with two implementations. Each worker has its own part, which the program picks by lane, so a slot has one writer.
Chains need no rehash, and the link fits the slot because an outside end's address takes the place of its incarnation. The idle gateway fell from 118 MB to 31 MB.

An update of a map of maps waits for an RCU grace period. So the worker creates and maps a chunk a quarter of a chunk early, and another thread publishes the chunks in one batched call. A chunk that is not
published yet only sends its packets to the worker. Deletions cannot be batched, so a freed chunk is replaced with an empty one.

**It costs a second cache miss**, for the head. The two instructions that wait for the head and the slot, by their offsets, take about 20% and 24% of the program's samples, and the head 7% of the whole path. That is below the noise:

| alternating on an idle VM | thousands of packets per CPU-second | µs a short connection, with UDP sends |
|---|---|---|
| fixed array (`66d67c0`) | 952, 1,024, 1,034, 963 | 38.7, 40.3, 35.0, 40.1 |
| chunks (`f99a232`) | 991, 1,352, 936, 946 | 33.3, 33.8, 37.6, 35.3 |

The connection gains because a worker writes one table instead of two. The second commit also batches heartbeats, which may be up to 1 µs of that.

Two mistakes. The kernel pads an array's values to 8 bytes, so the program and the worker disagreed about the 4-byte heads and every lookup missed; a value now has two heads.
And since the program can stamp a slot after the worker has read its clock, ages became signed, which made [an entry of 25 days look new](bugs/cache-entry-from-the-future.md).

## Next hops

The first draft called `bpf_fib_lookup`. That helper is restricted to programs that declare a GPL-compatible licence, and this project is under Apache-2.0 alone,
so the program declares Apache-2.0 and does without it. (With no licence section, the loader would have declared GPL silently.)

| option | verdict |
|---|---|
| Send every frame back to the MAC address it came from | Right only for one interface behind one router. |
| Learn each end's MAC address from its own packets | Under ECMP a gateway often sees one direction only, and would never learn. |
| **Copy routes and neighbours over netlink into a longest-prefix map** | Chosen. The lookup is 1 to 2% of the path in a profile with two routed prefixes, and the host need not enable IP forwarding. |

The copy is polled, since neighbour states change all the time and notifications would need the same rate limit. It ignores `ip rule`, and lags by up to 2 s.
Dual-licensing `pumice-xdp` and `pumice-wire` would remove both limits and about 350 lines.

## The UDP checksum

An incremental update is wrong on veth, where the field may hold only the sender's partial sum. Zero is illegal over IPv6, and summing the payload is a loop
over the packet. But a valid inner TCP checksum fixes the sum of the whole inner packet, so the outer checksum follows from the headers alone (Linux's tunnels call this local
checksum offload). The packet starts at offset 7, so its sum is byte-swapped.

## What the verifier needed of the shared code

| failure | cause | change |
|---|---|---|
| LLVM cannot select `AtomicLoad` | The target has no atomic loads at version 3 | A volatile stand-in for the two atomic types |
| Stack above 512 bytes | Headers were read a byte at a time, and each byte was spilled as 8 | `+allows-misaligned-mem-access` |
| `misaligned stack access` | That feature also merges adjacent fields on the stack, where the verifier forbids it | The flow entry is a struct of arrays, so that every pair starts at a multiple of 8 |
| Stack again, and calls to `panic` and `memmove` | `Iterator::find` and a loop over two `IpAddr`s were not unrolled | Both written out |
| `invalid access to packet` | A one-word sum stayed a loop, bounded by a pointer difference | Sum a padded 8-byte array |

`Packet::parse` gained a variant with the IP version as a parameter, so that every offset is a constant, and the checksum fold lost its branches. The rest of the parser and `translate_packet`
are the workers' code. The panic handler is an endless loop that the verifier refuses, so loading proves that no panic is reachable.
These fixes depend on the optimizer: a new compiler can break the load, and `.ci/xdp` is what notices.

## A paused gateway

A worker asks only the receiver for a lease. Copied literally, that lets a stopped gateway forward from backends to devices for ever, by a directory
that nothing updates. The program asks both ends for a lease. That is safe, since it only passes more to the workers.

## Bundles

The program cannot split a datagram, so a bundle goes to a worker, and each of its packets leaves by a socket. With 1,000 backends only the busiest ones bundle,
which suggested that it would not matter. It does:

| backends | packets in the kernel | packets per CPU-second, three runs |
|---|---|---|
| bundle the replies that they have at one time | 92% | 737,000; 703,000; 780,000 |
| send one packet a datagram | 100% | 1,150,000; 1,206,000; 1,229,000 |

So a gateway with XDP sets UNBUNDLED in its datagrams, and agents obey: **1.64x by itself**. They may still use GSO. The backends' extra datagrams were not
measured; `request_unbundled = false` is for sites where those matter more. Generic mode reached 849,000; 674,000; 920,000, which is 70% of driver mode.

## Measuring it: three wrong harnesses

Single runs on a busy machine, so only large differences count.

| harness | XDP | nftables | sockets | what the profile showed |
|---|---|---|---|---|
| veth, a NAPI thread on each side | 587,000 | 333,000 | 83,000 | 36% of the socket path was `__napi_schedule`: an IPI for each packet to wake the *load's* thread. A card's doorbell costs nothing like it. |
| the load polls on a timer | not finished | 321,000 | 90,000 | Over a third of the XDP path was copying and freeing the sender's `sk_buff`, which nftables got for free. A card has no `sk_buff`. |
| the load sends bare frames | 873,000 | 307,000 | 105,000 | Each contender pays for what it would pay on a card. |

The second harness remains as `--sk-buffs`, because it is what a container on a veth gets, and there XDP is only **1.5x** nftables.
Its unfinished run lost 14 requests, probably because heartbeats, which were outside the window, overflowed a 256-frame ring while a thread was preempted. They now have a window of their own, and no run has lost one since.
nginx first failed at 284,000 flows for lack of ephemeral ports on one source address.

### Why a plain veth gives only 1.5x

A veth hands XDP the sender's `sk_buff`. The kernel copies it to a page of its own (`skb_pp_cow_data`) unless its head is a page fragment with 256 bytes of headroom, which a socket's is not. One profile of each harness, on a busy machine:

| µs a packet | bare frames | `--sk-buffs` |
|---|---|---|
| copying and freeing the `sk_buff` | | 0.71 |
| the program and its helpers | 0.45 | 0.47 |
| the ring, the redirect and sleeping | 0.56 | 0.62 |

The copy happens before the program runs. To be twice as cheap as nftables there, a packet may take three quarters of what it does, and the kernel's share alone is 74%. So only a program that cost nothing would reach it, and nothing was changed.
A traffic-control program would avoid the copy, at the price of a second entry point that handles partial checksums and GSO. It was not built, since it would help containers only.

Not built: skipping the IP identifier on sockets (4% of that path, but `Relay` needs fragmentation), and AF_XDP for the workers ([connection-cost.md](connection-cost.md#the-two-handshake-packets) has what was built instead).

## On a crowded machine

The published figures are from an idle machine at `f9ca68d`. The worker's prefetch and longer turns came later, and were measured here only at a load average of 60 to 87
(three alternating runs, thousands of packets per CPU-second):

| | runs |
|---|---|
| sockets before those two changes | 138, 103, 124 |
| sockets after | 114, 131, 101 |
| nginx | 43, 46, 54 |
| XDP | 521, 732, 689 |
| nftables | 340, 322, 352 |

The noise hides any effect of the two changes. XDP loses more than nftables does, and its core was only 34 to 62% busy: preempted generators deliver small batches, and a wake-up costs more than a packet.

At `8a788f8` the socket path gave only 1.7 times nginx, at load averages of 37 to 82. A regression was suspected, since the cache had gained a trait and the worker a third socket. Alternating with `66d67c0` showed none beyond
the noise: 100, 92 and 117 thousand before, and 99, 98 and 94 after.

## Do the tests notice?

Seven faults were planted in two builds: no lease check, no NOT_READY, no use stamp, no inner source port check; then no incarnation check, no underlay
port check, no removal at a goodbye. The two builds failed six and three tests, and each fault has a failing test that is about it.
In the lab's runs with a program on each gateway, the programs forwarded 78 to 98% of each gateway's packets, and all six promises held.
