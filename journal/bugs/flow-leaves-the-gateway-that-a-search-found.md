# A flow leaves the only gateway that its search has found

**Found by** `zone_loss_on_a_lossy_network_has_a_short_tail`, with another sequence of losses: one recovery took 2.17 s. The flow lost two of its own datagrams, which P4 does not cover. It was not run on real processes.

**Cause.** A search ends at its first answer. The resend through that gateway was lost, and the next timeout moved the flow to a gateway that it had not heard, which was dead. It returned 387 ms later.

**Fix.** At the first timeout after a search, resend through the same gateway if no other was heard during the wait. With that, the longest recovery of 18 sequences of losses was 1.57 to 1.84 s.
It also shifted the test's own sequence, in which [a queued SYN](queued-syn-waits-for-its-refusal.md) then took 4.8 s.

**Cost.** If that gateway answers probes but drops segments silently, the flow leaves it one timeout later.

**What remains.** In 1 of 9 sequences the test fails its bound of 4 s for a connect: two losses and eight SYNs to dead gateways took 4.2 s. A new device has no way to tell those from live ones but to try them.

Test: `lost_segment_is_repeated_through_the_only_gateway_that_answered_a_search`.
