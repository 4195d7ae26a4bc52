# The lab divided a storm's cost by too few flows

**Found by** an independent model tester: with two bursts at once, it reported 100 packets a flow for a true 5.7.

**Cause.** All traffic of the span was charged to the longest burst.

**Fix.** Bursts that overlap are one storm. Only adding their flows would miss the traffic of one that extends beyond the span.

**Test:** `overlapping_bursts_share_the_cost_of_one_storm`.
