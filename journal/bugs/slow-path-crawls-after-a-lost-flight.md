# A flow on a slow path moved one segment for each timeout

**Found by** an independent model tester, with TUN agents on a 50 Mbit/s link with a round trip of 100 ms. After three outages of 10 s, some of 40 flows crawled until the run was stopped at 420 s, twice. Release `e52f8e1` finished within 21 s of each outage.
After the evidence for a [slow path](resends-collapse-a-slow-link.md) was made stricter, one of five similar runs still had an exchange that took 84 s, at 1.6 kbit/s by Linux's estimate.

**Cause.** The agent drops TCP's retransmissions on a slow path until a SACK shows a gap. If a whole flight is lost and Linux repeats it in order, no gap appears. Only the agent's own resend passed, once in each timeout, and an answer that took a whole timeout never lowered the estimate.

**First fix.** A needless resend draws a redundant ACK. Two consecutive waits that each end after a slow timeout, with no such ACK, therefore show a loss and end the slow path. The slowdowns in `resends_leave_a_slow_link_to_the_payload` changed by at most 0.01.

**Failed attempt.** Ending the slow path after one such wait failed that test and `migration_on_a_slow_link_completes_and_ends`.

**A mistaken outage.** A redundant ACK at the end of an outage made the timeout twice that outage. Each now at most doubles it, unless the flow's last answer took over 2 s too. The slowest exchange after an outage of 10 s, on a link that loses a tenth of its packets:

| timeout after a redundant ACK | slowest exchange of each run, s | 100 flows on 64 kbit/s |
|---|---|---|
| `e52f8e1`, with no slow path | 12 to 14 in six runs | time out |
| 4 s, then doubling | 12 to 19 in six | time out |
| 8 s, then twice the silence | 18, 22, 34, 36 and 57; a sixth gave no result | finish |
| **doubling, unless the last answer took long** | 5 to 16 in six, 32 and 42 | finish |

## Each loss still cost a timeout of up to 30 s

Five downloads whose 64 kbit/s link became fast and lost its queue took 13 to 30 s more, against under 1 s with `e52f8e1`. In seven runs with outages, one exchange took 40 s, and one had no data for 60 s.

**Cause.** A resend was a full segment, so a slow path needed long timeouts. Its ACK did not show whether it had been needed, so the flow could only guess that the path had changed.

**Fix.** A *loss probe* is the last byte of the segment that would be repeated. If the original is only queued, the probe adds a tenth of its cost. If it is lost, the peer reports a SACK block that starts at that byte, which nothing else causes.
That ends the slow path and repeats the payload at once, so the rule of two consecutive answers is gone. Cheap resends also allow the same bound on timeouts as on any other path, a twelfth of `user_timeout`.
Probes grow by a byte at each proof, or the answers to all those in a queue would each draw a payload.

| rejected | why |
|---|---|
| an empty probe | Its answer is the same duplicate ACK whether it was sent before or after the missing data. |
| the segment's first byte | Its ACK is progress, so a path that drops only long datagrams would never time out. |
| a byte from the middle, whose block needs no state to recognize | The peer no longer counted the resends as duplicates, and so never tried another gateway for its ACKs: `flow_uses_a_different_gateway_for_each_direction_if_it_must` failed. |
| sending the payload through the gateway that delivered the proof | That gateway may work only in the other direction. |
| halving the slow timeout at a proof, in place of ending the slow path | Short messages gained up to 30%, but 11 of 12 overloaded cases timed out in place of 8. |

**Cost.** A recovery whose successful resend is a probe takes one more round trip. Timeouts 1, 2, 4, 8 and so on still carry the payload, which also serves a peer that stores nothing behind a gap.
The five downloads now take 7 to 10 s more, since nothing tells a sender that a queue has vanished before its next probe.

## Linux's retransmissions were withheld

Captures of the TUN agents on the lossy link showed the remaining stalls, of up to 90 s. The agent can repeat only the kernel's last segment, which the peer often had already. The kernel's retransmission of the gap had been dropped or cut to a probe,
so it waited for its own timeout, which a round-trip sample across the outage had raised to over 10 s.
Nothing is dropped now while the peer reports a gap. And only the built-in TCP's retransmissions are withheld on a slow path: Linux detects a needless timeout itself.

**The remaining stalls.** With both changes, the slowest exchange of a run took 7 to 15 s in seven runs, and 27 to 34 s in four. `e52f8e1` took 4 to 12 s in three runs beside them.
In the one long stall that was traced, the agent repeated a segment that the peer had, twice a second, and the kernel sent nothing for the gap until its timeout, which fell into the next outage.
Keeping the kernel's last 16 retransmissions for resends did not end those: 4 of 8 runs still took 32 to 34 s. Without any loss probe for the kernel's segments, ten runs took 6 to 17 s, but two of six later ones took 23 and 32 s.
Hiding the probes' SACK blocks from the kernel left 22 and 33 s in two of six. Sending whole resends once the peer has reported a gap gave 12 to 18 s in five, too few to judge, and was not tried on a slow link.
After the fix of [one traced cause](loss-probe-displaces-the-lost-segment.md), ten runs took 7 to 17 s and two 32 and 33 s, beside 10 to 22 s in twelve runs of `e52f8e1`.
[Keeping the segments near the peer's ACK](tun-resend-fills-no-gap.md) ended them.

Tests: `flow_repeats_a_lost_flight_promptly_once_its_link_is_fast_again`, `proven_loss_and_the_end_of_a_slow_path_are_followed_by_whole_payloads` and `only_the_first_answer_to_a_current_loss_probe_proves_a_loss`.
