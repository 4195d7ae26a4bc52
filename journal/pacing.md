# Congestion control and pacing in the built-in TCP

## Problem

CUBIC, counted in bytes and unpaced, failed in three ways.

- It takes every loss for congestion. At 60 ms it moved 0.15 of what Linux's BBR does at 0.1% loss, and 0.03 at 1%.
- It fills any queue. One download on a 4 Mbit/s uplink put 2 MB ahead of the heartbeats, the lease lapsed, and 183 of 200 connections were refused.
- A window in bytes admits any number of tiny segments. 500 small writes in an outage became over 1,000 segments, which a recovering gateway must hold.

## Design

The controller follows BBR: pace at the highest recent delivery rate, and keep twice the bandwidth-delay product in flight. It differs where a million connections in a process matter.

| choice | reason |
|---|---|
| One rate sample for each round trip | BBR's sample for each ACK needs three more fields in each segment. What one round sends the next delivers, so a probe still gets a sample of its own. |
| The model is allocated at the eleventh segment in flight, and freed with the send buffer | A request and its response never touch it. An idle connection keeps a 2-byte window, where CUBIC kept 12. |
| Segments, not bytes | The eleventh small write waits, and is coalesced with the following ones. Nagle's algorithm would delay the second. |
| A late pacing timer keeps all its tokens | Timers have 1 ms steps and a busy host is later. Lost tokens would lower the measured rate, and so the next one. |
| Heavy loss caps the flight at 0.7 | A model alone overruns small buffers, such as a 208 KiB socket. |
| A connection sends only two segments while the host's own interface has a queue | Linux's TCP Small Queues, from `SIOCOUTQ` of the UDP socket. |

## Results

Real processes, 100 Mbit/s and 60 ms, three alternating downloads of 10 s, in Mbit/s. The link is the limit, so the busy machine matters little.

| loss | built-in TCP | Linux BBR | Linux CUBIC |
|---|---|---|---|
| 0.1% | 87.1, 87.3, 87.8 | 90.5, 92.3, 92.0 | 20.3, 20.8, 11.4 |
| 1% | 85.2, 86.3, 85.9 | 89.6, 89.2, 78.2 | 2.6, 2.1, 2.4 |

Downloads on a 4 Mbit/s uplink, beside 200 short requests. A cell is their median time and the failures, in one run.

| load | the controller alone | with the interface's queue | plain Linux BBR |
|---|---|---|---|
| 1 download | 68 ms, 0 | 70 ms, 0 | not run |
| 8 | 1,541 ms, 0 | 339 ms, 0 | 1,268 ms, 0 |
| 50 | 3,604 ms, 0 | 686 ms, 0 | 10 s, 123 |
| 1, after the link falls from 1,000 Mbit/s | 1,992 ms, **124** | 78 and 334 ms, 0 (two runs) | 274 ms, 0 |

Fifty downloads delivered only 1.8 Mbit/s, and 2.7 with the throttle, where Linux delivers 3.9. The receiver counted 4,383 duplicates. An older rule probed at any ACK without progress while the timer
was backed off. After the round trip had jumped above the timeout, each duplicate's ACK caused the next duplicate, and voided the sample that would have ended the backoff. The rule now applies only until
something is delivered: 3.7 Mbit/s, with 206 and 264 duplicates in two runs.

Timestamps and the controller together cost a little CPU. On a 32-core VM whose speed drifted, three alternating runs of `e1c8bda` and `ebc2526`:

| | before | after |
|---|---|---|
| `cpu_cost`: a 64-byte exchange, ns | 451, 479, 852 | 483, 527, 911 |
| `cpu_cost`: a stream, Gbit/s | 54.6, 42.2, 34.5 | 49.3, 47.8, 32.8 |
| the library on loopback, Gbit/s | 12.6, 9.2, 9.4 | 9.7, 11.8, 10.6 |
| the proxy pair, Gbit/s | 9.4, 6.3, 7.1 | 6.9, 6.0, 7.3 |

## Wrong guesses

- **One loss threshold of 5%.** Random loss crosses it while the flight is small, which ends startup. The threshold is now 12.5% unless the round trip shows a queue.
  The share of a simulated 96 Mbit/s, 60 ms link at 3%, 5% and 10% loss rose from 0.39, 0.20 and 0.04 to 0.90, 0.83 and 0.68. A queue of 16 segments now drops 4.5% of a transfer, not 3.4%.
- **A startup window of four bandwidth-delay products** dropped 2.8% of that transfer without random loss. Three drop 1.9%, at the same speed.
- **That the controller alone protects the lease.** It forgets an old bandwidth after ten round trips, and behind its own queue each takes seconds: the table's last row.
- **A window of one segment after a timeout.** In bytes it had admitted a second small message, which was one more attempt. Without that, a flow timed out in `overload_of_shallow_queues_drains`.
  Small segments may now share one MSS there.

CUBIC's undo went with it. With 3 ms of jitter, a simulated transfer that needs 2.0 s now takes 2.44 s instead of 2.14 s.

Not measured: fairness against CUBIC flows at a shared bottleneck.

Removing those probes changed the timing of regression seed 97835, which then missed P4 by 25 ms: a flow that was resending answered its peer's duplicates through a dead gateway. It now follows the first duplicate.
