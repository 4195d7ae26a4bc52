# The session cache

## Problem

At most 96 B for each cached IPv4 flow at any fill level, none for an evicted one, and no pause of a worker beyond about a millisecond, with up to millions of
entries and 400,000 short connections a second passing through.

## Layout

| option | bytes a flow | |
|---|---|---|
| A hash map of the entries themselves | 65 to 130 by arithmetic (57 B a bucket, load 7/16 to 7/8) | Not built: over the limit after every doubling, and tombstones make it worse. |
| Dense entries with the whole record | about 84 by arithmetic | Not built. Forwarding needs neither the nonce nor the counters, and the rare decision that needs them asks for the sender's copy. |
| **Dense 56 B entries in chunks, and an index of 32-bit positions** | 65.1 at 300,000 flows, 63.1 at 3,000,000, 86.0 at 5,000 (measured) | Chosen. |

Removal moves the last entry into the gap, so entries stay dense and whole chunks are freed. Below a few thousand flows a worker, the fixed part (the shard array and one chunk, about 100 kB) dominates.
A test checks 96 B a flow plus that constant while the cache fills, churns at capacity and empties. A flow with any IPv6 address, inner or underlay, goes to a second table with larger entries.

## Sharding the index

The longest turn of 64 datagrams while the cache fills. `gateway_cost`, alternately, on a 32-core EPYC VM with a load average of 32 and flows to 3,000 or 30,000 backends, so some maxima may include preemption. One shard is `SHARD_LENGTH = 1 << 30`.

| flows | one shard | 2,048 shards |
|---|---|---|
| 300,000 (three runs) | 19, 22, 13 ms | 3.6, 0.9, 0.6 ms (p99.9 0.5, 0.7, 0.3 ms) |
| 3,000,000 (one run) | 234 ms | 4.2 ms (p99.9 0.7 ms) |

Stages that insert nothing had outliers of 3 to 4 ms in the same runs, so preemption is the likely cause of the sharded maxima. That was not checked on an idle machine.

Sharding is not free. A hit on a random one of 300,000 flows took 1,109, 1,557 and 880 ns, against 944, 962 and 784 ns with one shard, probably because the shard's header is one more dependent load.
Among 5,000 flows and 8 backends a hit takes 199 ns, so most of that is waiting for memory (the benchmark's own input is cold too). Prefetching across a batch is the obvious next step and is not built.

## Closed flows

At 400,000 connections a second, a 5-minute timeout would need 120 million entries.

| option | why not |
|---|---|
| Remove on the second FIN | The last ACK then misses, so every connection costs a recovery. With ECMP a gateway may see only one FIN. |
| A queue of closing session ids | 12 to 48 B more for each closing flow, which breaks the memory limit in exactly this workload. |
| Sweep everything quickly | Millions of open entries a second to find the closed ones. |
| **Move the entry to a second dense region on any FIN or RST** | Chosen. No extra bytes. That region has a 1 s idle timeout, so a half-closed flow that still sends stays cached. |

At 100,000 connections a second on one worker, the cache stays below 150,000 entries (a test, on a virtual clock). Evicting an entry takes 230 to 310 ns, in steps of at most 1,024.

The first sweep had a pacing bug: [bugs/idle-sweep-decay.md](bugs/idle-sweep-decay.md).
