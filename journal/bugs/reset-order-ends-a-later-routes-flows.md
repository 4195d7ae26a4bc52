# A reset order also reset the flows of a later route

**Found by** an independent model tester. A route was removed, its flows were reset through the API, and it was added again with another pool. 10 of 10 new flows were reset about 4 s later. Now all 10 continue.

**Cause.** Four heartbeat periods after an order, an endpoint resets the flows that have opened on the entry meanwhile. An opener does not know a routed flow's public address, so the new route's flows matched too.

**Fix.** That second pass only counts routed flows. The first pass spares those that a gateway has marked as current, and those that opened after the entry's final list.

**Tried and removed.** Each transition exempted the destinations that had a route again. `host_that_was_silent_during_an_order_resets_only_its_old_flow` then failed: a host that had missed the order kept its old flow, whose tuple another host had by then.

**Cost.** A routed flow that opens on the old route while the order spreads keeps the entry reserved, until it ends or a second order resets it.

Tests: `routed_flow_that_opens_after_an_order_is_counted_and_not_reset`, `late_order_spares_the_flows_of_a_later_route`.
