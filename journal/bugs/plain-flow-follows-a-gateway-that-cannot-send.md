# Plain flows stalled at a gateway that could receive but not send

**Found by** an independent model tester. One of three gateways lost what it sent to the clients. A plain flow passed 28 to 43 kB in 30 s, while a device needed under 0.05 s for 200 kB.

**Cause.** A plain flow answers through the gateway that it last heard. A timeout moved one resend, and its ACK, which routers sent to the same gateway, moved the flow back.
An upload's ACKs took another gateway only after six retransmissions, whose intervals double.

**Fix.** A flow that leaves that gateway after a timeout, or after its peer's second retransmission, does not follow it for 60 s. That ends sooner if routers choose another gateway, or if the flow's own becomes unusable.
Toward a plain peer any gateway forwards without state, so a needless move costs no recovery.

**Cost.** 16 bytes for each plain flow, and one failover a minute while the fault lasts. A gateway that does not see the inside end's segments cannot waive the rules for a reset, which is why the flow returns.
A backend with `anycast` [takes a detour](anycast-backend-stays-at-a-gateway-that-cannot-send.md).

**Test.** `plain_flow_leaves_a_gateway_that_cannot_send_to_its_peer`, for both openers and both directions.
