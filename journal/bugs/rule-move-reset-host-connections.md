# Moving the policy rules reset the host's own connections

**Found by** an independent model tester. With `--route 0.0.0.0/0`, `wg-quick down` reset 1 or 2 of 8 incoming connections that never used Pumice. Deleting the address rule reset all 8.

**Root cause.** The rule that sent TCP to the device had no other selector, and relied on a `goto` before it. The agent deleted the `goto` first, and Linux ignores one whose
target, the address rule, is gone. The bridge then answered each misrouted segment with a reset.

**Fix.** IPv4 rules select the source 0.0.0.0, which only `connect` has. The `goto` has a `nop` rule of its own as target, and the device's rule is deleted first. The bridge drops a
segment without a flow unless it comes from an inner address, so any other misrouting costs a retransmission.

**Not used.** An IPv6 rule cannot select the lack of a source address. `FIB_RULE_FIND_SADDR` comes close, but would stop matching when Linux prefers a former address of the device.

**Cost.** A connection that was open to an address in a `--route` before the agent started now stalls until the agent stops, where it was reset.

**Test.** `incoming_connections_outlive_misrouting_to_the_device` and `incoming_connections_keep_their_route_without_the_address_rule`.
