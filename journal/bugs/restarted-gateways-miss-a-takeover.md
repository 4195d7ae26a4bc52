# Restarted gateways missed the takeover of a crashed backend's address

**Found by** an independent model tester. A backend crashed, the gateways restarted in turn, and another identity bound its address. A device's flows ended after 120.0 s, against 0.01 s without the restarts.

**Cause.** A starting gateway got the endpoints in lease and the former incarnations. An endpoint without a lease is neither, so no gateway still knew its address and `socket_identity`.

**Fix.** The catch-up also passes the last 1,024 such sockets. A takeover is proven by the order of two nonces, and the new gateway has none for the old endpoint. But all of the peer's are older than its message, so
a nonce that was issued after that message proves the order. The gateway drops an inherited socket as soon as it hears that incarnation itself, so it concludes nothing that the peer would not have.

**Cost.** Up to 32 more datagrams at a start. They are not repeated, so a loss leaves the reset late, as does a restart of all gateways at once.

Tests: `flow_is_reset_after_a_takeover_that_follows_the_gateways_restarts`, `restarted_gateways_reset_no_flow_for_another_socket_at_a_silent_backends_address`.
`known_issue_flow_is_reset_after_a_takeover_that_follows_a_restart_of_all_gateways_at_once` is expected to fail.

**Failed attempt.** In the simulator, a restarting gateway kept its endpoints' sockets as if in a file, and treated them like a peer's. That test then passed. But a file misses whatever happens while its gateway is down.
A backend moved to another address in that time, and another identity bound the one that it had left. The gateway heard that one first, and reset the moved backend's live flow, which survives without the file.

**Why no fix is safe.** That execution gives the gateway, its file and the new process the same inputs as the backend's crash, for as long as the moved backend is not heard.
