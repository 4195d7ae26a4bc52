# Fetching the backup, or carrying it

## Problem

A gateway that lacks a flow fetches its backup from the holder. That costs one inside round trip, two more frames and a held packet for each flow, at the moment when the
survivors are busiest. The sender has the same backup, and a gateway accepts a `Backup` frame ahead of a packet. So the query can be avoided, for a price on packets that did not need it.

| design | the backup goes with | outcome |
|---|---|---|
| fetch | nothing | the default, and the fallback of the other two |
| attach | retransmissions, and the first segment after 1 s without a received one | kept as `attach_backup`, off by default |
| carry | every packet, ACKs too; the MSS leaves room | added in 16258ac (`carry_backup`), removed in a06eab7 |

## Method

This applies to [holding-packets.md](holding-packets.md) and [bundling.md](bundling.md) too. `pumice lab run scenarios/storm-quarter.toml` ran on 8 cores of a 32-core EPYC VM, on loopback:
one of four gateways dies, and 75,000 of its flows send within 200 ms. One binary, built from 16258ac before a rebase, ran all variants in turn, three rounds. Each cell lists every run in order.
Times are in milliseconds. CPU is for the whole run, with set-up and sweep. Every run kept every promise, and only the runs with neither bundling nor GSO refused connections.

The lab ran under `SCHED_RR`, but the machine's other cores were compiling (load average 45 to 90). Identical runs differ by up to 24% in CPU, so a smaller difference is not a result.
Each variant changes one thing, and the rows for the default are the same runs in all three entries.

## The storm

| | recovery p50 | recovery max | stall p50 | stall p99.9 | stall max | gateway CPU-s | overhead, B a packet |
|---|---|---|---|---|---|---|---|
| fetch | 58, 64, 74 | 100, 121, 141 | 158, 159, 170 | 239, 219, 251 | 266, 265, 287 | 32.5, 27.4, 29.1 | 90, 90, 90 |
| attach | 41, 36, 34 | 100, 91, 58 | 146, 148, 133 | 239, 309, 188 | 284, 312, 257 | 34.1, 30.5, 29.7 | 103, 104, 104 |
| carry | 51, 55, 39 | 148, 135, 98 | 156, 156, 155 | 249, 261, 253 | 347, 329, 283 | 31.5, 31.5, 33.8 | 170, 170, 170 |

In these rounds attaching takes about 28 ms off the median recovery, although the inside round trip is 0: the query and the answer each wait for the turn of a saturated process. But fetching
reached 39 to 41 ms in three [later rounds](bundling.md#bundling-and-gso), so the gain depends on how starved the machine is. Attaching has the best stall tail in one run and the worst in another, so no gain is shown there.
Carrying avoids the same queries and gains less. The likely cause is that every response and ACK is about twice as long,
so inside bundles hold half as many; it was not profiled.

With an inside round trip of 30 ms:

| | recovery p50 | recovery max | stall p50 | stall p99.9 | stall max | bystander p99.9 |
|---|---|---|---|---|---|---|
| fetch | 101, 103, 97 | 176, 224, 177 | 274, 276, 268 | 362, 403, 354 | 388, 433, 383 | 153, 201, 155 |
| attach | 39, 41, 34 | 79, 89, 101 | 215, 216, 208 | 324, 276, 287 | 355, 303, 314 | 104, 112, 119 |

Here attaching wins every column in every run. The median gain is 60 ms, twice the round trip that it removes.

With 1% loss on all links and an inside round trip of 2 ms:

| | recovery p50 | recovery p99.9 | recovery max | stall p99.9 | stall max | overhead, B a packet |
|---|---|---|---|---|---|---|
| fetch | 72, 85, 66 | 614, 618, 614 | 1351, 1090, 1353 | 987, 987, 987 | 1876, 1441, 1490 | 94, 94, 94 |
| attach | 48, 36, 41 | 610, 614, 606 | 1133, 1320, 1350 | 983, 983, 983 | 2102, 1760, 1436 | 108, 108, 108 |

Loss was expected to favour attaching, since a query and its answer are two more datagrams to lose. It makes no difference in the tail. A lost query is repeated after about 10 ms, while a lost
segment waits 200 to 450 ms for the next resend in either design.

## The price

An IPv4 backup's frame is 99 bytes, and from inside it also needs the 24-byte trailer and its MAC. In the storm a flow is silent before most exchanges after its first, so attaching adds 14 bytes to the mean packet.
A flow that sends once a minute would pay on every request, and a busy flow never does.

One worker without I/O, in ns for each packet from a device (`cargo run --release -p pumice-gateway --example gateway_cost`):

| | 5,000 flows | 300,000 flows |
|---|---|---|
| hit | 189, 176, 191 | 719, 1003, 726 |
| hit, with a backup | 191, 187, 208 | 723, 820, 706 |
| miss, and then the answer | 1407, 1303, 1320 | 2081, 2109, 2266 |
| miss, with a backup | 663, 581, 572 | 853, 1009, 926 |

The guess was that a needless backup would cost a hit dearly. It costs 2 to 17 ns: a gateway checks the CRC, finds the session cached and never decrypts, and that lookup loads the cache lines that the packet needs next.
The cost is in the bytes, and in the [XDP path](xdp.md), which takes only datagrams of one `Packet`. Carrying would turn that path off altogether.

300 responses of 1 MB between inside endpoints (`scenarios/bulk.toml`):

| | gateway CPU-s | endpoint CPU-s | exchange p50 | overhead, B a packet |
|---|---|---|---|---|
| fetch | 0.42, 0.38, 0.43 | 1.24, 1.19, 1.39 | 8.3, 8.0, 8.4 | 51, 51, 51 |
| attach | 0.37, 0.42, 0.33 | 1.29, 1.44, 1.29 | 8.3, 8.6, 8.5 | 51, 51, 51 |
| carry | 0.58, 0.56, 0.56 | 1.53, 1.52, 1.48 | 9.7, 9.9, 10.2 | 179, 179, 179 |

Carrying costs 38% more gateway CPU and 19% more packets. An opener announces its MSS before it has a backup, so it must reserve the longest one: 187 of 1,169 bytes.

## Full segments

A backup and its packet share a datagram, also from an unbundled device, so that neither is lost or reordered alone. A retransmission cannot shrink to make room, and lowering the MSS for a rare event would
charge every segment. So when the two do not fit, attaching sends the backup in its own datagram just ahead. If that one is lost, the gateway fetches.

## Choice

Fetching stays the default. It meets the storm's targets alone at this size, costs nothing between failures, and keeps the first packet after a silence on the XDP path. `attach_backup` is for deployments
whose inside endpoints are far from the gateways. Carrying was never better than attaching beyond the noise. Its one advantage, a flow that moves between gateways with no loss and no silence, was not measured: it is one query there.

## Checks

One simulator seed in 17 runs with `attach_backup`. With it forced on, 59,999 of seeds 0 to 59,999 passed. Seed 38746 kept every promise but failed the leak check. In its trace, an out-of-order
segment that was delayed for 2.9 s completes a handshake after the run has closed its flows and the opener is unreachable. The acceptor then has an idle connection that only its keepalive ends, as in any TCP.
The backup plays no part in that sequence, but the seed passes without the option, so this is a reading of the trace and not a proof.
