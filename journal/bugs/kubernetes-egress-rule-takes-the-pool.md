# A pod with an egress rule no longer reached a Service's external address

**Found by** an independent model tester, as a regression of the change that let rules take [the hosts of `nodeSubnet`](kubernetes-egress-rule-ignores-the-node-subnet.md). On a node without a gateway, 0 of 3 connections to a Service on another node succeeded, against 3 of 3 with 0.4.0.

**Cause.** `pool` is usually in `nodeSubnet`, and was exempt only for that reason. Every node of the tests had a gateway, whose table keeps the pool's packets from connection tracking, and so from every rule. I did not trace why the connection fails through the rule.

**Fix.** No rule takes `pool`, wherever it is.

**Test.** `pod_with_a_rule_reaches_the_address_of_a_service`, which fails with the former program.
