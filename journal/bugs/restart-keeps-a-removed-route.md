# A restart kept a route that the arguments had lost

**Found by** an independent model tester. New connections to the removed prefix still entered the cluster, and were refused. Only a stop removed the route.

**Cause.** Routes and rules were compared only for the configured prefixes.

**Fix.** The start lists the device's other prefixes, and each goes once no translated flow has a destination in it. The host's own flows follow the rule for their source address, but a container's packets need the route.
The test, which compares the host with one after a first start, found a second remainder: the rules of a default route stayed if its IP version lost every route.

**Cost.** New connections use a removed prefix for as long as a container's TCP flow holds it. A container's UDP moves to the host's path at once.

**Tests.** `removed_route_lasts_only_as_long_as_a_containers_flow` and `restart_without_any_ipv6_route_removes_the_rules_of_the_former_ones`.
