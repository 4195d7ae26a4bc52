# Restarted gateways miss the takeover of a crashed backend's address (open)

**Found by** an independent model tester. A backend crashed, the gateways restarted in turn, and another identity bound its address. A device's flows ended after 120.0 s, against 0.01 s without the restarts.

**Cause.** A starting gateway gets the endpoints in lease and the former incarnations. An endpoint without a lease is neither, so no gateway still knows its address and `socket_identity`.

**Considered, not built.** Directory pages could carry them in a new frame. But a takeover is proven by the order of two nonces of one gateway's clock, and the new gateway has none for the old endpoint.
It would also need a bound on the age of the peer's knowledge, or it could take a process that has moved for departed, and reset its live flows.

**Test.** `known_issue_flow_is_reset_after_a_takeover_that_follows_the_gateways_restarts`.
