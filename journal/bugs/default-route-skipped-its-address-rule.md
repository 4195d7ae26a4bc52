# An IPv6 default route skipped its own address rule

**Found by** reading, and reproduced by an independent model tester. With `--route ::/0` and another program's rule for all traffic at priority 3, a flow's packets left through the host's default route.

**Cause.** The default route takes the three priorities before the address rule's, and priorities end at 0. So its `goto` had a target after the address rule.

**Fix.** In that case the address rule has priority 0, after the local table's rule and before the `goto`.

**Test.** `default_route_keeps_its_flows_ahead_of_a_rule_with_a_low_priority_value`.
