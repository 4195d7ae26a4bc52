# A start applied its whole file if a kept value contradicted it

**Found by** two independent model testers, on real processes. One file dropped an IPv6 service address and the IPv6 pool. Another narrowed an egress rule's ports and put a service on a freed one. The plain flows stalled, and no problem was reported.

**Cause.** The [kept value](restart-applies-a-refused-change.md) made the settings invalid, and the gateway then stayed with its file.

**Fix.** The new values yield: a service in a kept rule's ports, or a rule over a kept service address, is left out. A kept address also keeps one public address of its IP version.

**Cost.** The omitted service or rule waits for a successful reload.

**Test.** `plain_flows_outlast_repeated_restarts_of_all_gateways_with_a_refused_change`.
