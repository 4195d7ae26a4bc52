# Resends filled a slow link until its flows timed out

**Found by** an independent model tester. Ten downloads of 50 kB over 64 kbit/s, behind Linux's default queue of 1,000 packets: plain TCP finished in 70 to 112 s, and Pumice finished none in 250 s.

**Cause.** There were two, and the first guess named only one.

1. No timeout of the agent exceeded a second, and the ACK that a needless resend drew restarted its backoff. Ten flows resent faster than the link drained.
2. The built-in TCP collapsed by itself, with the agent's resends switched off. A needless timeout repeats the whole flight, which voids every round-trip sample and so causes the next.

**Fix.** The peer's ACKs are the evidence. One that repeats the last acknowledgment, reports no gap and arrives after 2 s without progress answers a needless resend: the path works, and its queue is longer than that.
The flow's timeouts become twice its silence, and the agent drops TCP's retransmissions until a SACK shows a gap. A TCP that goes back over its flight then costs the link nothing, so neither the built-in TCP nor the TUN bridge changed.

Duration over the link's time for the payload alone, for downloads in the simulator. A dash is a timeout.

| kbit/s, flows, bytes | before | TCP alone | longer timeouts | and better samples and fewer probes in TCP | **longer timeouts, and TCP's dropped** |
|---|---|---|---|---|---|
| 64, 10, 50,000 | - | 4.6 | 5.2 | 3.7 | 2.0 |
| 64, 10, 500,000 | - | - | - | 2.8 | 1.2 |
| 256, 40, 50,000 | 11.6 | 6.7 | 6.7 | 3.1 | 1.9 |
| 10, 1, 30,000 | 9.0 | 3.6 | 7.1 | 1.4 | 2.4 |
| 64, 100, 20 messages of 1,000 | - | - | - | - | 1.7 |

**What else failed.**

- Letting TCP's retransmissions pass after the first slow timeout brought the collapse back. They now pass after half of `user_timeout`, for a peer that drops what follows a gap and so reports none.
- Evidence after 1 s of silence misjudged networks that delay a fifth of their datagrams by 1.4 s: 2 of 40,000 seeds missed the 2 s. Demanding three or five such ACKs instead lost the last row.
- Two more of 40,000 seeds missed it after a plain outage: the peer's agent repeats its last ACK without SACK blocks. The evidence now counts only if the flow's last sample was late, as the original of any needless resend was, and the peer has sent no gap since. Demanding that it took over a second lost the first row.
- The simulator's plain peers run the agent too. They dropped their own retransmissions and had no resends, until they were exempted.

**Cost.** The evidence takes one round trip, in which each flow still resends about 20 segments: on real processes the ten downloads took 123 s against 68 s. A flow on a slow path leaves a dead gateway only after its longer timeout, unless the host suspects that gateway first.
Without SACK a repeated ACK may mean a loss, so such flows [got only a part of this, later](peer-without-sack-collapses-a-slow-link.md). A queue longer than `user_timeout` still ends flows: 40 flows of 50 kB at 64 kbit/s do.

Tests: the module `congestion::slow_link`.

## The first round trip

The resends before that evidence could themselves lengthen the queue beyond `user_timeout`: 40 downloads of 15 kB at 64 kbit/s timed out. There were two sources.

1. Each flow repeated a full segment at every timeout. Most resends are now [loss probes](slow-path-crawls-after-a-lost-flight.md) of one byte.
2. That alone did not pass the test. The first late ACK ended the suppression of TCP's retransmissions, and TCP, which had timed out meanwhile, repeated its whole flight. After a partial ACK that took over 2 s and reports no gap, those retransmissions are now cut to loss probes too.
   Dropping them would cost a timeout wherever the silence was an outage. Cutting them costs a round trip.

The table's rows are now 1.4, 1.1, 1.4, 2.2 and 1.5. With shorter queues and random loss, for downloads of 100 kB:

| queue in packets, loss | 64 kbit/s, 10 flows: before | after | 256 kbit/s, 40 flows: before | after |
|---|---|---|---|---|
| 20, none | 1.9 | 1.7 | 1.3 | 1.3 |
| 100, none | - | 1.5 | 1.9 | 1.8 |
| 300, 2% | 2.2 | 1.5 | - | 1.6 |
| 300, 10% | - | 2.2 | - | 1.9 |

Forty messages of 1,000 bytes in flight behind a queue of 20 packets became slower: 1.9 for 1.5.
Forty transfers of 50 kB at 64 kbit/s timed out in all 12 cases of queue, loss and direction before, and then still did in 8. The built-in TCP without any resend of the agent times out in all 12: at 200 bytes a second for each flow, two losses in a row outlast `user_timeout`.

Tests: `first_resends_of_many_flows_keep_a_slow_queue_within_user_timeout` and `slow_link_that_loses_datagrams_carries_mostly_payload`.

## A queue that overflows

With a queue of 100 packets, the forty downloads offered the link four times its rate, nearly all of it retransmissions. One flow lost 18 copies in a row. The earlier guess, that 200 bytes a second are too few, was wrong.

**Cause.** An overflowing queue leaves gaps, and each rule above took a gap for the end of the queue.

1. An ACK with a gap was no evidence of a slow path, so many flows never detected one. A proven loss ended it for the others.
2. TCP's own retransmissions pass once there is a gap. Every round-trip sample was void, so its timeout was 2 s on a round trip of 16 s, and no loss took its window below ten segments.

**Fix,** for the built-in TCP only. A gap that stays unfilled for 2 s after a late answer, while ACKs arrive, makes the path slow. The agent's timeout is then TCP's shortest, a loss limits the flight to two segments, and resends repeat the oldest segment, whole from the fourth on.
One timely delivery of an original ends the slow path, or 64 of retransmissions.

Timeouts among 12 simulated cases: both directions, with queues of 20, 100, 300 and 1,000 packets, and of 300 with 2% and 10% loss. No case that passed before fails.

| kbit/s, flows, bytes | before | after | slowdown of the others, after |
|---|---|---|---|
| 64, 30, 50,000 | 5 | 0 | 1.2 to 1.7 |
| 64, 40, 50,000 | 10 | 3 | 1.2 to 1.8 |
| 64, 60, 30,000 | 12 | 9 | 1.2 to 1.4 |
| 20, 10, 50,000 | 9 | 8 | 1.2 to 1.5 |
| 256, 150, 50,000 | 12 | 8 | 1.3 to 1.5 |

The third and the last row each have one more timeout since the corrections for [a lost flight](slow-path-outlasts-a-lost-flight.md) and for [heavy loss](heavy-loss-looks-like-a-slow-path.md).

**What failed.**

- TCP's longer timeout and smaller window without the new evidence: the load stayed at four times the rate.
- Ending the slow path after three timely deliveries. The ACKs of an earlier flight look timely, and a deep queue's slowdown rose from 1.3 to 1.7.
- Counting a gap that is reported after 2 s of silence. That saved six more cases in the last row, but a flow that needs another gateway for each direction then timed out.

**Cost.** A slow path that has become fast needs a delivery to show it, so a further loss can cost one more timeout of up to 10 s.

**What remains.** The remaining failures have first flights that need about half of `user_timeout` of the link, or more. Those are sent before any evidence, and the round trip then leaves time for one or two attempts. A window of two segments from the first evidence on, with or without a loss, saved none of the forty behind 1,000 packets.

Tests: `forty_transfers_complete_on_a_slow_link_whose_queue_overflows`, `transfer_regains_its_window_once_its_overflowing_link_is_fast_again`, the TCP's `timely_delivery_of_an_original_ends_a_slow_path_and_its_flight_limit` and `timely_deliveries_of_64_retransmissions_end_a_slow_path`, and `forty_downloads_behind_a_queue_of_over_two_minutes_need_a_longer_user_timeout`.

The case of a queue that is longer than `user_timeout` is now a documented limit, and a shorter one [is fixed](lost-segment-needs-two-passes-through-a-queue.md), which moved that limit from forty downloads to sixty. Linux with CUBIC behind an nftables masquerade, with a `TCP_USER_TIMEOUT` of 120 s, completed 18, 20 and 14 of the forty downloads of 50 kB, and 29 of forty of 15 kB without SACK. The simulated ones of 50 kB all complete with a `user_timeout` of 300 s.
