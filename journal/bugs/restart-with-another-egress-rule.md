# A gateway that restarted with another egress rule stalled flows

**Found by** an independent model tester. Behind an ECMP router, 10 and 12 of 20 established flows stalled at a gateway that had restarted with other `ports`. It was ready.

**Root cause.** Only a reload compares rules. A conflict with a peer's rule refused new flows, but established ones still went to the host that the wrong rule named.

**Fix.** During a conflict, and in a gateway's first lease, when it cannot know of one, a server's segment goes only to a cached holder or to one that has claimed it. An unclaimed segment is relayed, and so is an
`anycast` host's segment that the rule forbids. The first version left out the first lease, and the test saw one segment reach the wrong host.

**Not taken.** Withdrawing the gateway needs to know which side is wrong. Two gateways that start together would both withdraw.

**Cost.** One lookup for each outbound flow whose server sends first at a gateway under 3 s old. During a conflict, each segment at the wrong gateway costs a query and a relay.

Test: `gateway_that_restarts_with_another_egress_rule_relays_its_flows`.
