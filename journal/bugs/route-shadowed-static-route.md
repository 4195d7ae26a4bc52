# A `--route` shadowed the host's static route

**Found by** an independent model tester. The host had a route for 192.0.2.0/24 with metric 100. An agent with the same prefix cut off the database behind it without a message.

**Root cause.** The check for conflicts covered the subnets of the host's addresses, and no other routes.

**Fix.** The agent refuses a prefix for which the main table has a unicast route. A restart that finds its device does not check, since it must continue its flows.

**Cost.** A host that kept such a route as a fallback must delete it, or give it a shorter prefix.

**Test.** `route_that_would_shadow_a_static_route_is_refused`.
