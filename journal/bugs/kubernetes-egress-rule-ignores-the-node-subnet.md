# An egress rule ignored every destination in `nodeSubnet`

**Found by** an independent model tester. A rule named a database in `nodeSubnet` that was no node. The database saw the node's address, and a pod with an unknown rule reached it too.

**Cause.** The table exempted the whole subnet as a stand-in for the nodes.

| option | result |
|---|---|
| Let explicit destinations precede the exemption | Not built. `0.0.0.0/0:443` would then take the nodes and the API server, and a rule without destinations or an unknown one would still miss the database |
| A headless Service of the agents, whose slices list the nodes | Not built. It lacks a node without an agent, also during each upgrade |
| **Exempt the addresses of the Nodes and of the Service `kubernetes`** | It is what the manual says: a rule takes what is outside the cluster |

**Fix.** With any egress rule, the agent watches the Nodes and the API servers' slice, and keeps their addresses in `nodeSubnet` in a set and in its saved plan. After an upgrade the set is the whole subnet until the first list.

**Cost.** Each agent watches all Nodes, which is quadratic in their number; it was run only with three. Other hosts of the subnet, such as a resolver, now see the rule's address unless `clusterPrefixes` has them.

**Test.** `rule_takes_every_host_of_the_node_subnet_but_those_of_the_cluster` fails with the former program.
