# One pause made a host refuse its own connections

**Found by** reading, while tracing [an intermittent test](../flaky-tests.md#those-two-again) whose client was refused as overloaded on a busy machine. It proved not to be that test's cause.

**Cause.** `ConnectLimiter` starts after 20 late periods, each weighted by its delay in units of 150 ms. Handshakes that one pause had delayed by 3 s reached that in a single period, and the limit began at 16 when the delay was already over.

**Fix.** A period weighs at most 9. What one pause has delayed completes within two periods, so only a delay that lasts starts the limit.

Test: `one_pause_of_the_opener_causes_no_refusal_after_it`.
