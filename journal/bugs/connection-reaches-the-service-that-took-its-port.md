# A connection reached the service that had taken its port

**Found by** reading, during the fix for [UDP flows](restart-misattributes-udp-flows.md), and shown by an independent model tester.

**How it showed.** A TUN agent restarted four times, each time with the ports of a public and an inside service swapped, while clients connected to the public one.

| clients | reach the inside service's server: 0.4.0 | before the fix | now |
|---|---|---|---|
| plain | 9 of 800 | 8 | 0, in each of three runs |
| with an agent | 48 of 800 | 50 | not fixed |

**Cause.** A gateway takes the port from the backend's last heartbeat, and the backend checked only that the port had a listener.

**Fix.** A plain client's offer names its service, so the backend rejects it as *overloaded* if another service has the port. The client repeats its SYN, or another backend takes it. A SYN cookie for such a port is reset.

**Cost.** Up to two lookups for each plain SYN, not timed.

**What remains.** `Syn` and `DatagramDirect` name no service; the second is by reading only. A frame ahead of each would fix it, but 0.4.0 counts that as malformed, so it needs a capability in the heartbeat and a measurement of the handshake rate.
Refusing until a gateway has answered a heartbeat would only narrow it, since that gateway rebuilds its balancers later. Neither was built.

**Tests.** `plain_client_does_not_reach_the_service_that_has_taken_its_port`, and the expected failure `agent_does_not_reach_the_service_that_has_taken_its_port`.
