# A service that hid a host from a gateway could not be removed

**Found by** an independent model tester, on real processes. Two gateways ran with a service at a backend's underlay address. The reload that removed it succeeded on the first, and the second refused it 4 times in 36 s.

**Cause.** A regression of the [refusal of removals at a gateway that misses an endpoint](reload-ignores-an-unheard-backend.md). The backend registered with the first gateway, so the second had fewer endpoints for as long as it routed that address to itself.

**Fix.** That refusal does not apply if a ready peer already has the new plan in force. The gateway still checks the flows of the endpoints that it knows.

**Cost.** A gateway that misses a backend can undo an addition that a peer has never applied, without a check of that backend's flows.

**Test.** `gateway_that_misses_a_backend_removes_an_address_after_its_peer`.
