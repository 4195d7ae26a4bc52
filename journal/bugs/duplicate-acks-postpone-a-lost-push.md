# Duplicate ACKs postponed the resend of a lost push

**Found by** an independent model tester. After an outage of 5 s, 11 to 18 of 120 pushes from `serve` arrived 67 s late, while their devices' heartbeats passed.

**Cause.** One flag said that the last answer had followed a resend, however long ago. With it, every duplicate ACK without SACK blocks counted as the answer to a needless resend, made the path slow, and moved the deadline. A TUN agent draws such an ACK for each empty segment that follows lost data.

**Fix.** The timer counts the resends that may still be queued, in place of the flag. Each explains one duplicate ACK, and any other postpones nothing. A valid sample clears the count, and so do 2 s without a wait, unless the path is slow or the last answer took long.

The TUN agent still prompts those ACKs. Senders must tolerate them from version 0.4.0 anyway, but a sender of that version keeps the bug.

**Result.** The tester's scenario had no push over 4 s, and the slowest took 0.7 s, in one run. The tests of slow links pass unchanged.

**Cost.** A resend in the 2 s before an outage can still lengthen one timeout to 4 s.

Test: `duplicate_acks_do_not_postpone_the_resend_of_a_lost_push`, which took 64 s of virtual time before.
