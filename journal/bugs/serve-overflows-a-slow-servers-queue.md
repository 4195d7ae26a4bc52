# `serve` reset established clients of a slow server

**Problem.** 2,500 clients connected within a second to a server with a backlog of 128. At 300 accepts a second, 26 to 37 were reset; at 30 a second, 508 and 534. Linux alone reset 12 and 253.

**Cause.** `serve` started every connection at once, and the kernel repeated the dropped SYNs at the same timer tick. All of them found room and were answered, and the final ACKs of all but the first few were dropped. `serve` took those for established and answered their clients. The server later forgot them, and reset the first segment.

| option | result |
|---|---|
| Send the first segment again on a new connection | Refused: the RST may follow an accepted request, and a payment could run twice. |
| One handshake at a time, with the kernel's retransmission | Each full queue would cost 1 s, so a server could take only its backlog each second. One lost SYN would stall every client. |
| Space the attempts, and let the kernel repeat them | Its timers are coarse at 1 s and beyond, so the repeats would collide again. |
| A window of handshakes, each replaced by a new socket after four round trips or 20 ms (chosen) | In three runs each, no client was reset: 2,500 were served in 10 to 17 s at 300 a second, and in 88 to 92 s at 30, where the server needs 8.3 s and 83 s. |

Only the last was built. A timeout takes one slot from the window and eight answers add one, so random loss leaves it large, and a full queue leaves one slot. With one handshake in flight, a SYN that finds room has room for its ACK.
Before an attempt is replaced, the kernel is asked whether it has completed, since a busy runtime may see the timer first. The window also replaces the fixed spacing of [reconnections](serve-resets-clients-of-a-cookie-server.md).

**Cost.** The window must grow in a first burst to a distant server. These are the seconds for 10,000 requests from 400 clients at once, in three alternating runs of unoptimized builds on a busy machine. Faster growth would refill a slow server's queue with more handshakes in flight.

| server | before | after |
|---|---|---|
| on loopback | 2.4, 3.3, 2.6 | 2.4, 2.9, 2.3 |
| 20 ms away | 1.8, 1.9, 2.7 | 2.4, 2.9, 3.6 |

**Limit.** The server's other clients, or the first window of a burst to a remote server, can still take the room between a SYN and its ACK. If that queue then stays full until the server forgets the handshake, the client is reset, as it is by Linux alone.

**Test.** `full_accept_queue_drops_no_final_ack_of_serve`, in which the former code resets clients.
