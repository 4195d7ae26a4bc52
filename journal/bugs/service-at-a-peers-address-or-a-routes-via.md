# A service at a peer gateway's address or at a route's `via` was accepted

**Found by** an independent model tester, on real processes. After a reload that added a service at a route's `via`, 10 of 10 routed flows stalled. With a peer's address, only that peer refused the file, and the other gateway then refused to remove the service.

**Cause.** With `[plain]`, a gateway routes every service address to its TUN device. The [check of new addresses](service-at-an-endpoints-underlay-address.md) covered only inside endpoints.

**Fix.** It also covers each `via` and the data and control addresses of the peers. A start beside a running peer omits such a service or egress rule.

**Test.** `neither_reload_nor_restart_adds_a_service_at_a_peers_address_or_a_routes_via`.
