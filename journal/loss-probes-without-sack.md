# Loss probes without SACK

**Problem.** Toward a peer without SACK, every resend repeated a whole segment, and so did the built-in TCP's timeouts after a late ACK. Behind a deep queue that is about 20 segments for each flow before any evidence of a slow path, and a TUN agent accepted no such evidence at all. With no fault, [transfers timed out](bugs/peer-without-sack-collapses-a-slow-link.md).

**Decision.** Every flow sends [loss probes](bugs/slow-path-crawls-after-a-lost-flight.md) and can detect a slow path, whatever its peer's options. Without SACK, a duplicate ACK is taken for a possible loss:

1. The next resend repeats the payload.
2. It is sent at once if the ACK follows a loss probe and the path was not slow, so a failover costs at most one more round trip, as with SACK. The backoff does not restart, since nothing is proven.
3. TCP's retransmissions of that flight are no longer cut to probes. After a needless timeout, the next ACKs would have advanced.

It takes one flag and no change on the wire. A flow whose handshake agreed on SACK behaves as before. A restored flow follows these rules until it sees a SACK block.

## Options

The built-in TCP ran with SACK switched off, in 84 simulated cases: seven workloads from 10 to 256 kbit/s with 1 to 100 flows, both directions, queues of 20, 100, 300 and 1,000 packets, and of 300 with 2% and 10% loss.
The duration is the geometric mean of the ratios to the former code, over the cases that both complete. The last column is the time from the end of an outage of 2 to 8 s on a fast link to the end of a download of 100 kB, as the median of 100 runs, without loss and with 20%.

| option | cases that time out | of those, new | duration | cases over 30% slower | after an outage, s |
|---|---|---|---|---|---|
| the former code | 13 | | 1.00 | | 0.70, 3.7 |
| with SACK, for comparison | 2 | 0 | 0.79 | 0 | 0.45, 1.3 |
| probes and rule 1 | 4 | 0 | 0.97 | 14 | 8.7, 27 |
| and TCP's retransmissions are never cut | 8 | 0 | 0.90 | 2 | 0.70, 4.1 |
| rule 1, and a duplicate ACK ends the cutting only until the next late ACK | 2 | 0 | 0.96 | 11 | 0.89, 4.7 |
| rules 1 and 3 | 2 | 0 | 0.90 | 1 | 0.70, 4.1 |
| all three, with a restart of the backoff | 1 | 0 | 0.90 | 2 | 0.45, 3.3 |
| **all three** | 1 | 0 | 0.90 | 0 | 0.45, 3.6 |
| counting duplicate ACKs | 3 | 1 | 1.42 | 31 | 8.5, 21 |
| counting, with rule 1 and a gap that lasts to the flight's end | 7 | 1 | 0.96 | 3 | 0.45, 3.5 |
| the first duplicate ACK after a probe is no evidence of a slow path | 8 | 2 | 0.94 | 1 | 0.45, 3.3 |
| nor is the first after any retransmission | 19 | 10 | 1.14 | 16 | 0.45, 3.3 |

**Counting** was the first design, and the wrong guess. Each retransmission draws at most one duplicate ACK, and a queue keeps their order, so an ACK beyond the count of earlier retransmissions proves a loss. That numbers the probes without a field for the number. But a full queue drops retransmissions too: one flow's count reached 70, and it then waited 40 s for each lost segment on an idle link.

**A restart of the backoff** looked harmless in this table. With forty downloads of 15 kB that start together behind a queue of 200 packets, it left 17 incomplete, against 16 with the former code and none without the restart: each duplicate ACK began another series of resends 250 ms apart.

Two further rules, together, removed the last timeout: a duplicate ACK counts as an unfilled gap, and voids TCP's timely deliveries. They raised the slowest download after an outage with 20% loss from 13 to 36 s, and were dropped.

**Not built.** Numbered probes between agents, echoed in the urgent pointer, would be exact. They do nothing for a plain peer, which is the likeliest to lack SACK, and 0.3.1 would not echo them.

## Real processes

Downloads from a TUN agent over 64 kbit/s, to a Linux peer with `tcp_sack=0`, stopped after 200 s:

| flows, bytes, queue, timestamps | before, one run | after, three runs | with SACK, one run |
|---|---|---|---|
| 10, 50,000, 1,000, on | 0 complete | all in 84 to 94 s | 84 s |
| 10, 50,000, 1,000, off | 4 complete | all in 93 to 132 s | |
| 10, 50,000, 100, off | 9 complete | all in 79 to 92 s | |
| 40, 15,000, 1,000, off | 20 complete | all in 129 to 131 s | 123 s |

Two runs of earlier variants were worse: one completed 38 of the forty, and one left a download of the second row incomplete on an idle link. Neither was traced. Linux alone, with a `TCP_USER_TIMEOUT` of 120 s, completes 29 of the forty.

## Cost and remainder

- A TUN agent can now take a second outage of over 2 s for a slow path without SACK too. If a loss probe drew that evidence, the payload follows at once and ends the slow path.
- Forty simulated downloads of 15 kB that start together still have 2 timeouts behind a queue of 300 packets and 5 behind one of 500, against 8 and 17 before. With SACK, 5 senders time out behind 500 as well. Linux completes all forty behind both queues, in 96 and 119 s, so this stayed a known issue, until [the fix](bugs/lost-segment-needs-two-passes-through-a-queue.md). Neither the backoff's restart nor the two dropped rules changed the 5. The likely cause, not traced: the first resends overflow a queue of 80 s, and one lost segment then needs a second pass through it. Thirty complete behind every queue from 20 to 1,000 packets.

**Tests.** The module `congestion::slow_link_without_sack`, `duplicate_ack_without_sack_ends_the_loss_probes_of_a_late_flight` and `agent_repeats_little_on_a_slow_link_without_sack`.
