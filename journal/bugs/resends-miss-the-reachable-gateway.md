# Resends never found the few gateways that reached a backend

**Found by** an independent model tester. With a backend that reached 2 of 40 gateways, 60 and 54 of 200 flows were reset at `user_timeout`.

**Cause.** Only a flow's first `Unreachable` moved it at once. Later moves followed the backoff, and preferred the gateways that had been heard, which were those that had said `Unreachable`. A flow saw a part of the list in 120 s.

**Fix.** Once the silence exceeds the horizon, an `Unreachable` from the flow's current gateway schedules a resend through the next one in cyclic order. The steps are spaced so that a pass takes as long as the silence so far, and at most a quarter of `user_timeout`.
Each step needs an answer, so a flow has one segment in flight, and it takes no token of the resend budget.

**Rejected.** One immediate pass would miss a path that returns after it, and would multiply a storm whose queue outlasts the leases by 40. Steps within the budget would advance by 8 a second for a whole host, since `Unreachable` returns no token.

**Wrong guess.** `storm_whose_queue_outlasts_every_lease_breaks_no_flow` failed with the first version, and the sweep was blamed. Alone it changed the longest stall from 86.7 s to 86.2 s. The cause was [another fix](long-round-trip-gets-no-list.md).

**Cost.** No flow breaks, but this recovery is not within 2 s. With 1 of 40 gateways in the simulator, the last of 100 flows took 5.3 s, and 38.6 s with the full size's horizon of 8 s. On real processes with 2 of 40, the median was 1.5 s and the longest 4.6 s.
Behind routers an endpoint cannot choose, and [the gateway's relay](relays-miss-the-reachable-gateway.md) finds the path.

Test: `resends_find_the_only_gateway_of_forty_that_reaches_the_backend`.

## Within two seconds

No faster sweep is safe, since an endpoint cannot tell a partition from a storm that has lapsed every lease. But the gateways know who reaches the backend, from `RareLeases`.
A `Redirect` now names such a peer ahead of the `Unreachable`, and the flow resends through it at once. The last of the 100 flows takes 0.09 s at either horizon. The sweep remains for older gateways.
It is a frame of its own, so the `Unreachable` keeps its meaning for an endpoint that cannot use the named gateway.

Test: `redirect_finds_the_only_gateway_that_reaches_a_backend_within_two_seconds`.

## Just after the partition

At the full size's horizon, a request that was sent 2 or 3 s after the partition took 6.3 s: it had backed off before the first `Redirect`.

**Cause.** The first guess was the delay of the periodic `RareLeases`. Sending it at once when it names a new endpoint left the 6.3 s as they were. The partition was one-way, so the cut-off gateways' challenges still arrived, and each counted as an answer. The backend reported few answering gateways only when the challenges ended, after 4 s.

**Fix.** Only an answer that echoes a heartbeat counts. With the immediate report, a request that is sent 0 to 5 s after the partition takes at most 0.55 s. Until the lease lapses, a miss still waits for its query.

**Cost.** One more scan of the directory at each lease check.

Test: `request_just_after_a_partition_gets_a_redirect`.
