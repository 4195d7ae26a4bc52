# A `--route` captured a gateway that the agent learned later

**Found by** an independent model tester. The prefix contained a gateway that was not a seed. After the seed's death, 10 of 10 flows carried nothing for 135 s.

**Root cause.** Only the seeds were checked against the routes. The agent's datagrams to any other gateway in the prefix went to its own device, which drops UDP.

**Fix.** The agent replaces the route by the fewest prefixes that leave out the gateways' addresses, whenever its list changes.

**Not used.** Exiting would let a new gateway break every flow. A host route for the gateway would copy a next hop that changes when the host moves.

**Test.** `route_leaves_out_a_gateway_that_is_learned_later`.
