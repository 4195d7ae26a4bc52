# A restart of all gateways adds a route over an egress rule to a long route table

**Found by** reading, with the fix for [the `via` of a long route table](long-route-table-loses-its-via.md). **Open.**

**How it shows.** In the simulator, a plain flow of an egress rule has a source in the pool. All gateways restart with a route to its server, which a reload would refuse. Among 255 other routes it applies, and a new flow gets the live flow's public tuple. Among 20 it is refused.

**Cause.** A plan backup omits a table of over about 50 routes. The flow records that replace it show a changed `via`, but not that a destination had no route. By reading, the reverse change, a rule that replaces a route, is not checked either.

**Tests.** `known_issue_restart_of_all_gateways_adds_no_route_over_an_egress_rule_to_a_long_table`, and its control `restart_of_all_gateways_adds_no_route_over_an_egress_rule`.

## Status

No fix was tried. Endpoints would have to report the destinations of their egress flows, as they do for routed ones. A pool that shares no address and port with an egress rule is not affected.

**Fixed** by [the cluster configuration](../cluster-configuration.md), which replaces this mechanism.
