# Retries of the list refresh multiply an overload

**Found by** an independent model tester, in the simulator only. A storm model that ran for 260 s sent 13 million probes, nearly all of them after 160 s, when the storm was long over.

**Cause.** The model's 120,000 idle devices had connected together, so they refreshed their lists within 18 s of each other, which was beyond the gateways' CPUs. Each retry of a refresh starts a search, which probes all 40 gateways: about 110 probes for each device in 90 s. No flow broke.

With the default `user_timeout` the count is the same, so the short one of [that storm](short-user-timeout-multiplies-a-storm.md) only kept the model running.

**Failed attempt.** The first four retries probed one random listed gateway each, and the search began with the fifth. The model then sent 540,000 probes; with a search from the third retry, 6.4 million. The flows' longest stall was the same in all three.
It failed `flow_repeats_a_lost_flight_promptly_once_its_link_is_fast_again`, `migration_on_a_slow_link_completes_and_ends` and regression seed 131199635. The first was a [separate bug](slow-path-outlasts-a-lost-flight.md), and so was [the second](slow-link-loses-its-nat-mapping.md). The seed was not traced.
An idle host whose listed gateways are nearly all dead would also start its search after 15 to 62 s, in place of 0.5 to 2 s.

**Test.** `known_issue_unanswered_refresh_sends_few_probes_to_overloaded_gateways`.
