# `serve` reset established clients of a slow server

**Problem.** 2,500 clients connected within a second to a server with a backlog of 128. At 300 accepts a second, 26 to 37 were reset; at 30 a second, 508 and 534. Linux alone reset 12 and 253.

**Cause.** `serve` started every connection at once, and the kernel repeated the dropped SYNs at the same timer tick. All of them found room and were answered, and the final ACKs of all but the first few were dropped. `serve` took those for established and answered their clients. The server later forgot them, and reset the first segment.

| option | result |
|---|---|
| Send the first segment again on a new connection | Refused: the RST may follow an accepted request, and a payment could run twice. |
| One handshake at a time, with the kernel's retransmission | Each full queue would cost 1 s, so a server could take only its backlog each second. One lost SYN would stall every client. |
| Space the attempts, and let the kernel repeat them | Its timers are coarse at 1 s and beyond, so the repeats would collide again. |
| A window of handshakes, each replaced by a new socket after four round trips or 20 ms (chosen) | In three runs each, no client was reset: 2,500 were served in 10 to 17 s at 300 a second, and in 88 to 92 s at 30, where the server needs 8.3 s and 83 s. |

Only the last was built. A timeout takes one slot from the window, so a full queue leaves one slot. With one handshake in flight, a SYN that finds room has room for its ACK.
Before an attempt is replaced, the kernel is asked whether it has completed, since a busy runtime may see the timer first. The window also replaces the fixed spacing of [reconnections](serve-resets-clients-of-a-cookie-server.md).

**Cost, with the first growth rule.** The window must grow in a first burst to a distant server. These are the seconds for 10,000 requests from 400 clients at once, in three alternating runs of unoptimized builds on a busy machine. Faster growth would refill a slow server's queue with more handshakes in flight.

| server | before | after |
|---|---|---|
| on loopback | 2.4, 3.3, 2.6 | 2.4, 2.9, 2.3 |
| 20 ms away | 1.8, 1.9, 2.7 | 2.4, 2.9, 3.6 |

**The first growth rule collapsed under random loss.** Eight consecutive answers added a slot, and a timeout cut the limit to the attempts in flight less one. The guess that random loss would leave the window large had been tested only with one loss in 50 and a window that was always full.
Now two answers add a slot, consecutive or not, so the window shrinks only if over a third of the SYNs time out. Up to 16 it also grows while nothing waits, or the losses of a quiet period would add up. Only a limit of one still needs eight consecutive answers, which keeps a saturated server at one handshake.
These are the median seconds of a request to a healthy server, at 500 new clients a second for 4 s, in one run each on a busy machine.

| round trip, loss each way | no window (0.3.1) | first rule | present rule |
|---|---|---|---|
| 20 ms, 5% | 0.08 | 12, and 415 of 2,000 unanswered after 25 s | 0.09 |
| 100 ms, 5% | 0.22 | over half unanswered | 0.23 |
| 100 ms, 2% | 0.22 | 2.8 | 0.32 |
| 2 ms, 10% | 0.01 | 5.3 | 0.01 |
| 200 ms, none, 600 a second | 0.43 | 2.1 | 0.42 |

Faster growth was expected to reset clients of a slow server on another host. With 1,000 clients, a backlog of 128, 30 accepts a second and round trips of 2 and 20 ms, 0.3.1 reset 40 and 46, and neither rule reset any.
Shrinking only when no SYN at all is answered was not built: a saturated server that accepts within each timeout would let the window grow without bound.

**The 10 s timeout reset connections that the server had queued.** On a busy machine, the test's server once read `ECONNRESET` from an accepted connection. The first guess, a reset client, was wrong: no client saw a reset.
On loopback the handshake completes within `connect`, but an attempt then waited for the runtime to report the socket writable. If its 10 s had expired by then, as they do for the head of a long queue, it dropped the socket. A pause of 6 s in the server reproduced that in 6 of 6 runs.
An attempt now asks the kernel before it waits, and 6 of 6 paused runs passed. With several addresses for one name, an attempt runs as a task, and the timeout can still abort that task between its `connect` and its return.

With six copies of the test on two cores and no pause, 2 of 43 runs had also counted SYN cookies, and 2 had not ended after 100 s. All 42 passed with the change, which is too few to prove a cure.
The likely cause is that the first 16 attempts started before any answer was recorded, so they had the initial timeout of 2 s, and the kernel repeated their SYNs at one tick.

**Limit.** The server's other clients, or the first window of a burst to a remote server, can still take the room between a SYN and its ACK. If that queue then stays full until the server forgets the handshake, the client is reset, as it is by Linux alone.

**Tests.** `full_accept_queue_drops_no_final_ack_of_serve`, in which the former code resets clients, `expired_timeout_resets_no_completed_handshake` and `window_keeps_up_with_arrivals_on_a_long_or_lossy_path`.
