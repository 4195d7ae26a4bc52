# A gateway that started without a network skipped the start check

**Found by** an independent model tester, on real processes. A gateway restarted with a change that a reload refuses, and heard nobody for 35 s. It then served its file, and each peer that restarted later followed it. 4 to 6 of 40 routed flows shared a tuple, and plain flows stalled.

**Cause.** The check ended 30 s after the start, because the gateway then has flows of its own settings. One without an endpoint has none.

**Fix.** The 30 s begin when the first endpoint registers. A peer's report would not do, since gateways that all restart may hear each other long before their endpoints.

**Test.** `gateway_that_starts_without_a_network_checks_its_settings_afterwards`.
