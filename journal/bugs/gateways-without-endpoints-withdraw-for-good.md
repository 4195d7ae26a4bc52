# Gateways without endpoints withdrew their route for good

**Found by** an independent model tester, on real processes with BIRD. One of three gateways died. The only backend crashed 8 s later, and was restarted with the anycast address as its only seed.
Both survivors had withdrawn the route, and the backend was still not registered after 70 s. Release `e52f8e1` took 0.1 s.

**Cause.** The [fix of isolated gateways](isolated-gateway-becomes-ready.md) took any lost peer, however long ago it died, as a sign that the endpoints' silence was a partition.

**Fix.** Each endpoint's last heartbeat says how many gateways answered it. If that is no more than the gateway still hears, the peer was gone before the endpoint, and the gateways stay ready. The backend now registers after 0.1 s.

**Cost.** Gateways that are cut off together while all others are down stay ready, even after one of those returns.

**Open.** The route stays withdrawn if only one gateway runs, if the peer and the last endpoint die within about two periods, or if a lapsed endpoint is of an older release.
A gateway cannot tell these cases from its isolation. Announcing the route periodically would draw flows to an isolated gateway each time, and was not tried. A seed that is a `listen` address avoids the problem.

Tests: `gateways_that_lost_a_peer_before_their_last_backend_keep_their_route`, and `known_issue_last_gateway_gets_a_backend_whose_only_seed_is_the_anycast_address` for what remains.
