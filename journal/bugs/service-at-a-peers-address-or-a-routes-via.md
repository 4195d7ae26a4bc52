# A service at a peer gateway's address or at a route's `via` was accepted

**Found by** an independent model tester, on real processes. After a reload that added a service at a route's `via`, 10 of 10 routed flows stalled. With a peer's address, only that peer refused the file, and the other gateway then refused to remove the service.

**Cause.** With `[plain]`, a gateway routes every service address to its TUN device. The [check of new addresses](service-at-an-endpoints-underlay-address.md) covered only inside endpoints.

**Fix.** It also covers each `via` and the data and control addresses of the peers. A start beside a running peer omits such a service or egress rule.

Reading found two more cases. A reload accepted a new `via` at an existing service's address, and is now refused. A start applies such a route: it has no flows, and without it an egress rule would take its destinations.
A start of all gateways at once accepted a service at a live flow's `via`. It now omits the service if [a flow's record](long-route-table-loses-its-via.md) has that `via`. The backup's routes alone would not do, since a route that never worked must not remove a service.

**Tests.** `neither_reload_nor_restart_adds_a_service_at_a_peers_address_or_a_routes_via`, `reload_adds_no_route_via_a_service_address` and `restart_of_all_at_once_adds_no_service_at_the_via_of_a_flow`.
