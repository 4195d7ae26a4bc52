# A flow on a slow path moved one segment for each timeout

**Found by** an independent model tester, with TUN agents on a 50 Mbit/s link with a round trip of 100 ms. After three outages of 10 s, some of 40 flows crawled until the run was stopped at 420 s, twice. Release `e52f8e1` finished within 21 s of each outage.
After the evidence for a [slow path](resends-collapse-a-slow-link.md) was made stricter, one of five similar runs still had an exchange that took 84 s, at 1.6 kbit/s by Linux's estimate.

**Cause.** The agent drops TCP's retransmissions on a slow path until a SACK shows a gap. If a whole flight is lost and Linux repeats it in order, no gap appears. Only the agent's own resend passed, once in each timeout, and an answer that took a whole timeout never lowered the estimate.

**Fix.** A needless resend draws a redundant ACK. Two consecutive waits that each end after a slow timeout, with no such ACK, therefore show a loss and end the slow path. The slowdowns in `resends_leave_a_slow_link_to_the_payload` changed by at most 0.01.

**Failed attempt.** Ending the slow path after one such wait failed that test and `migration_on_a_slow_link_completes_and_ends`.

**A mistaken outage.** A redundant ACK at the end of an outage made the timeout twice that outage. Each now at most doubles it, unless the flow's last answer took over 2 s too. The slowest exchange after an outage of 10 s, on a link that loses a tenth of its packets:

| timeout after a redundant ACK | slowest exchange of each run, s | 100 flows on 64 kbit/s |
|---|---|---|
| `e52f8e1`, with no slow path | 12 to 14 in six runs | time out |
| 4 s, then doubling | 12 to 19 in six | time out |
| 8 s, then twice the silence | 18, 22, 34, 36 and 57; a sixth gave no result | finish |
| **doubling, unless the last answer took long** | 5 to 16 in six, 32 and 42 | finish |

**Open.** Each loss still costs a flow on a slow path a whole timeout, of up to a quarter of `user_timeout`, even if its link is fast again or an outage was mistaken for a queue.
Five downloads whose 64 kbit/s link became fast and lost its queue took 13 to 30 s more, against under 1 s with `e52f8e1`. In seven runs with outages and the fix, one exchange took 40 s, and one had no data for 60 s; that one was not traced.

Tests: `second_consecutive_answer_to_a_resend_ends_a_slow_path`, and `known_issue_flow_repeats_a_lost_flight_promptly_once_its_link_is_fast_again` for what remains.
