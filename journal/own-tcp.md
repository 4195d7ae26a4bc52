# Our own TCP

## Problem

One process must hold a million mostly idle connections, and one stream must reach several Gbit/s. When a gateway dies,
a flow must restart one round trip after it has moved, whatever its backoff. The session option takes 16 option bytes,
which leaves two SACK blocks and no timestamps. That choice [corrupted streams](sequence-wrap.md), and CUBIC with its undo [was replaced](pacing.md).

smoltcp was ruled out in the design (no custom options, no per-connection entry point, a 1 s minimum RTO) and was not
measured. Linux TCP remains an endpoint through TUN, so ours has to interoperate with it.

## Decisions

The alternatives in this table were rejected by reasoning, not built. The two that were measured follow it.

| subject | chosen | rejected, and why |
|---|---|---|
| idle state | 120 bytes inline; a boxed sender and a boxed receive buffer, each dropped when empty | an inline receive ring saves one allocation a message but passes 128 bytes |
| buffers | one ring for each direction, growing in powers of two; a new receive ring starts at the last one's peak (at most 256 KiB) | a list of chunks cannot give any segment as two slices |
| reassembly | out-of-order bytes at their final offset in the ring, with at most 2,048 ranges | a map of segments allocates for each one and copies twice. The price of the ring: one byte at the window's far edge allocates the whole window |
| scoreboard | a record for each segment; a cursor over originals and a queue of retransmissions give the oldest transmission; a SACKed run stores its length | scanning on each ACK visits 3,000 records at 4 MiB |
| retransmission size | the original boundaries; if the SACK option does not fit, a pure ACK follows | splitting records breaks the stable indexes |
| SACK under batching | the receiver sends ACKs until every changed range is reported | one ACK for each batch names two ranges, and RACK takes the others for lost |
| tail loss probe | only `resend`, which the agent calls | a timer of our own would duplicate the agent's silence detection |
| loss that a probe reveals | the usual 0.7 reduction, but the missing segments go out at once, up to the old window | no reduction ignores tail drops from real congestion; obeying the new window delays 30% of the flight by a round trip |
| backoff after an outage | any ACK cuts it to at most 3.2 s, and an RTT sample ends it | with a full reset, a path whose RTT has grown past the RTO never yields a sample (Karn) |
| RTT samples | none from a segment sent before the last timeout or probe | if only ACKs were lost, the outage itself becomes a sample |
| ACK loops | one answer in 100 ms for each connection, for invalid empty ACKs, and four for old ones. Without the second limit, seed 83417824 sent 100,000 ACKs on a path that duplicated half of them; a limit of one ignored repeated probes | a shared limit drops keepalive answers in a storm |

### Undoing a reduction

Wrong guess: RACK's adaptive reordering window would be enough. On a simulated 96 Mbit/s path (20 ms RTT, 0 to 3 ms of
jitter, 24 MB, 2.0 s at best), only five segments were retransmitted needlessly, but that ended slow start.

| | time |
|---|---|
| no undo | 4.63 s |
| undo when every retransmission is acknowledged sooner than the minimum RTT | 2.14 s |

### The reordering window

RFC 8985 widens it in quarters of the minimum RTT. Against Linux with 0 to 2 ms of jitter each way and no base delay, the
minimum RTT is far below the jitter. 10 MB each way, no injected loss, both roles; the runs were not alternated:

| step | time | retransmitted |
|---|---|---|
| a quarter of the minimum RTT (2 runs) | 4.26 to 4.33 s | 37 to 38% |
| a sixteenth of the smoothed RTT (4 runs), chosen | 2.64 to 2.74 s | 22 to 23% |

The simulated path above did not change (2.14 s). The remaining 22% is not explained. Two candidates: the window is
capped at the smoothed RTT, and the harness keeps only two of Linux's SACK blocks.

## Measurements

`cargo run --release -p pumice-tcp --example cpu_cost`: both ends on one thread of a shared AMD EPYC, no I/O, a
1,400-byte MSS, three runs. The stream's window is small and stays in the cache, so these are upper bounds. An earlier
single run, before the two changes above, gave 590 ns, 56 and 50 Gbit/s; the machine's load was not controlled.

| workload | result |
|---|---|
| a 64-byte request and reply on each of 1,000,000 connections | 384 to 473 ns; 10 allocations and 768 bytes for both ends |
| one stream | 71 to 78 Gbit/s |
| one stream, every 100th segment dropped | 62 to 70 Gbit/s |

Simulated 96 Mbit/s, 20 ms RTT, 24 MB (`tests/tcp/transfers.rs`):

| path | time | needless retransmissions |
|---|---|---|
| a queue of one bandwidth-delay product | 2.11 s | 0 |
| the same, with input in 4 ms batches | 2.14 s | 0 |
| 1% random loss (the Reno model predicts 33 s) | 29.0 s | 0 |

A temporary harness connected the crate to Linux 7.3 through a TUN device in its own network namespace, without the
session option. Both roles sent and verified random streams in both directions at once: clean (200 MB), 2% loss, 10% loss
with reordering, reordering alone, zero windows, a 3,000-byte receive buffer, and empty streams. All 14 cases passed in
each of three runs.

## Bug: a second FIN made a byte that was never stored

- Found by the arbitrary-segment test in its first run, as a panic in `read`.
- Cause: an out-of-order FIN takes one sequence number in the reassembly ranges. A second FIN directly after it passed
  the check "not before stored data" and replaced it, so the first one's number counted as data.
- Fix: the first FIN fixes the end of the stream. `second_fin_after_an_out_of_order_fin_adds_no_byte` covers it.

## Not built

Pacing, HyStart, F-RTO, D-SACK, ECN, path MTU discovery, simultaneous open and a memory limit across connections. Without
HyStart, slow start overshoots: the bottleneck above dropped 2.9% of the stream, and 7.4% with jitter. Without F-RTO, a
spurious timeout retransmits the flight. A peer without SACK gets fast retransmit and then go-back-N.
