# An anycast device's flows kept returning to a gateway that could not send to it

**Found by** an independent model tester, on real processes. The gateway that routers chose for a device lost its route to that device, and stayed ready. In a fault of 30 s, 32 of 60 directions waited for over 10 s, although three other gateways worked.

**Cause.** A timeout moved the backend's flow, and the resend arrived. Its ACK came through the routers' choice, and the backend followed it back. Only plain flows avoided such a gateway.

**Fix.** An outside endpoint with `anycast` marks its packets with the hop limit 61, unless it has a NAT and so uses 62. Its peer treats the return path as it does a plain flow's: after a loss through the arrival gateway, it keeps another for 60 s. That also covers an inside client of an outside server. The longest wait of the same run is now 0.5 s, with and without a NAT.

**Failed attempt.** With 62 for all, peers also sent the close confirmations that only a device with a NAT expects, and `close_completes_after_a_kill_at_each_step` failed.

**Rejected.** Inferring an anycast peer from its arrivals would change the failover of all flows that steer.

**Cost.** After a timeout, such a flow can use two gateways for 60 s. A device of the previous release without a NAT sends no mark, and still has the bug.

**Test.** `inside_endpoint_leaves_a_gateway_that_cannot_send_to_its_anycast_peer`.
