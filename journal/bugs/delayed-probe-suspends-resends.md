# One delayed probe suspended a flow's resends until it timed out

**Found by** the regression seed 53441343, after an unrelated change of the resends had altered its schedule.

**Cause.** While gateways are heard, a flow waits for twice the round trip of its host's last probe. A probe that was delayed by more than half of `user_timeout` therefore ended all resends, although another gateway could carry the flow.

**Fix.** That wait ends at half of `user_timeout`.

Test: `regression_seeds_keep_every_promise`.
