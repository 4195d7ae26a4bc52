# A gateway that missed a backend refused connections

**Found by** an independent model tester, on real processes. One backend's server was stopped, and one of three gateways lost its path to the other backend. About a third of the connections failed with "nothing listens".

**Root cause.** A refusal is final, and every ready gateway took its own directory for the whole cluster's.

**Fix.** A gateway answers `Unreachable` instead while a ready peer reports more leases, or an endpoint hears more gateways than it does. A peer's count is up to 1.5 periods old, so it is compared with this gateway's highest count in that time;
otherwise every goodbye would suspend all refusals. Placement skips a backend from 1.5 periods of silence on, long before any count differs, so an overdue backend also suspends *not listening* for its own services.

**Cost.** After a backend's crash, a service on which nothing listens is refused up to 4.5 s late. Equal counts of different endpoints go unnoticed, since `PeerStatus` has no room for a digest.

Test: `gateway_that_misses_the_only_listening_backend_refuses_nothing`.
