# A gateway that started slowly applied a change that breaks flows

**Found by** an independent model tester, on real processes. A gateway restarted with a renamed service address, and a step of its set-up was delayed by 35 s. It applied the rename, and 10 of 10 plain flows stalled, with or without a running peer. With a delay of 5 or 12 s it kept the former name.

**Cause.** The 30 s of the start check ran from the controller's creation. [The fix for the catch-up](slow-start-skips-the-catch-up.md) had moved only that timeout.

**Fix.** They run from the first registration of an endpoint, which follows the set-up. That change was made for another bug, and covers this one.

**Test.** `gateway_whose_set_up_outlasts_the_start_check_keeps_plain_flows`.
