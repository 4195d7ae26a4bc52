# The miss path with XDP

## Problem

A storm's flow is three packets: a request, a response and an ACK. As hits they cost 2.5 µs. The `recovery` benchmark, written first, showed 10.7 µs when the first is a miss,
and that XDP saved nothing on that part: the miss and its answer both crossed the kernel's UDP path.

A throwaway prototype in C had measured the candidates, with 300,000 flows and 1,000 backends (medians of 14 rounds):

| prototype | µs a flow | over three hits |
|---|---|---|
| **ring:** a BPF ring to the worker, which sends through AF_XDP | 7.2 | 2.7 |
| the same, sending through a packet socket's ring | 8.0 | 3.2 |
| the miss travels on to its holder as the query | 5.8 to 7.6 | 2.1 to 2.9 |
| **in the program** | 4.8 | 1.7 |

The third gains little, and its replies overtake their backups. The other two were built in the product.

## The two designs

| | commit | |
|---|---|---|
| ring | `5f9ee58`, and `86f5b18` for AF_XDP | Each worker has a ring for each class of its sockets, so the order of service is unchanged. |
| in the program | `e340e93` | It needs [a second seal](backup-seal.md), and a place to put an entry. |

On a quiet 32-core VM at `94f74c6`, with the same binary and traffic; for the ring, the permit was never granted:

| | ring | in the program |
|---|---|---|
| `recovery`: µs a flow, and over three hits | 9.0, 3.8 | 4.5, 1.8; 4.7, 1.9 |
| the same with attached backups | 5.8, 2.1 | 3.3, 1.4; 3.2, 1.4 |
| `storm-per-core`: gateway µs a flow | 6.9 | 7.0; 5.7 |
| its stall: p50 / p99.9 / max, ms | 138 / 213 / 220 | 116 / 281 / 342; 103 / 121 / 126 |

The slow storm was that VM's first, on memory that it had never touched. **The program is kept,** with the ring beneath it. It costs 900 lines, 5 MB and 3 MB for each worker, and puts keys in BPF maps.

Each step alone, in single runs on a busy machine, so only the order counts:

| | µs a recovered flow | µs a short connection |
|---|---|---|
| before (`0a56b1c`) | 10.7 | |
| rings, with a packet socket | 10.9, 9.3, 13.7 | 22.2, 23.6 |
| and AF_XDP | 10.7, 8.9, 7.8 | 20.4, 20.3 |
| and in the program | 5.8, 5.7, 5.1 | |

The ring gained less than the prototype promised. With one core for all, each frame that wakes a receive thread also preempts the worker.

AF_XDP was ahead in every pair, but has costs. It bypasses traffic control, locks memory, and binds to a queue: workers that outnumber an interface's queues share one under a mutex.
`xdpilone`, the one crate examined, has a licence that `deny.toml` does not allow.

## Who writes the cache

The prototype's program wrote the cache itself, with 16-way buckets and compare-and-swap. That would have replaced the workers' dense tables, whose memory follows the flow count, and bypassed their eviction and the flow log.

Instead the program has a small table of its own. A slot holds the parked packet, then the entry, and the worker moves the entry to its cache within 3 ms. That costs 0.4 to 0.6 µs a flow, and keeps one writer for each cache.

The worker must poll that table, and an idle one should not. So the program recovers only under a **permit**, a deadline that the worker extends while it sees backups. That one value also stops the program when the worker is paused,
and when the worker has a queue of its own, so that in an overload every query passes the worker's window.

The answer's frame is rebuilt into the original datagram and then takes the ordinary forwarding step. So no second copy of the checks exists, and whatever that step refuses reaches a worker as a normal packet.

## Wrong guesses

- **Real backends bundle their answers.** In `storm-per-core`, the program sends nearly every query, but opens only 31 to 39% of the backups; one frame cannot become several packets.
  The worker opens the others and takes their parked packets, which still skips its own queue. Unbundled answers were not tried, since they cost the backends most when they are busiest.
- **Up to 7% of flows were recovered twice.** The worker had adopted them into a chunk that the program could not see yet, since publishing waits for an RCU grace period. A large table now allocates up to three chunks ahead, which leaves 0 to 3%.
- **The longest stall was 300 ms whatever the gateway did.** The lab's adapter counted on all 256 slots of a veth's ring, but the kernel frees them in batches of 16, so about 20 frames a gateway vanished. The peer's own IPv6 frames were blamed first.
- **The program loaded on Linux 7.3 with 29,000 verified instructions, and exceeded a million on 6.18.** Older verifiers check the rest of a program once for each exit of a search loop. Passing the found index through a value that the
  verifier cannot know took 6.12 from 925,000 to 224,000. Linux 6.1 also needed smaller stack frames. Both were tried by booting Debian's kernels in QEMU with only the loader.

## One survivor with two cores: a miss

`storm-two-cores` offers 1.5 million misses a second to two cores. Even at the 5.5 µs that a flow costs in `storm-per-core`, they need 825 ms, so the target of 900 ms left no room for queueing. And the queue is the worker's, at twice that cost:
its tables outgrow the processor's caches, and each flow draws a `Queued`. [Hits first](hits-first.md) had measured the same cliff.

One run of each attempt, on a quiet 32-core VM. Every one failed P4.

| | recovery max, ms | gateway µs a flow |
|---|---|---|
| as landed | 3,843 | 14.5 |
| rings 16 times as long | 4,629 | 17.8 |
| the same, with no recovery in the program | 3,152 | 11.9 |
| the same, with the permit never withheld | 2,450 | 10.1 |
| a buffer of raw misses before the worker's queue, without duplicates (`c362541`, removed in `37c147b`) | 3,101 | 11.9 |
| the buffer, and rings 8 times as long | 2,771 | 10.1 |
| the same, with four times the recoveries in progress | 3,467 | 11.6 |
| the same, with the permit never withheld | 7,958 | 16.7 |

No gain stands out from that noise, and the buffer did nothing for `surge` on sockets (6.5 s), so none was kept. The profile is flat: the receive threads take 42%, of which a tenth is the lab's copy of each sent frame,
and the worker's largest item, cache lookups, 4%. With the buffer, the two cores were up to a third idle. The shared AF_XDP queue and the scheduler are suspects; neither was confirmed.

Those VMs had not touched their memory beforehand. On one that had, `f126b17` took 2,988 to 3,446 ms in [three runs](storm-runs.md#runs-at-f126b17).

[A queue of raw misses that feeds the program](miss-queue.md) came next.
