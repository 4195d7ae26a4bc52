# An upgrade applied a change that a reload refuses

**Found by** an independent model tester, on real processes. A rolling upgrade from 0.3.0 also deployed other `egress[].ports`, and 20 of 20 egress flows stalled.

**Cause.** The start check fetches a peer's plan, and peers of that release announce none.

**Fix.** They do report their shared settings while those differ, for `pumice status`. A starting gateway rebuilds the plan from that report, and makes the same check.

**Limit.** The report takes a few seconds, and about one more for each 90 services. Until then the file's values are in force, and a former gateway must keep running.

**Tests.** `start_keeps_the_route_of_a_peer_that_announces_no_plan` and `address_plan_is_rebuilt_from_the_shared_keys`.
