# The table for containers takes established connections that were not tracked

**Found by** an independent model tester. A host masqueraded IPv4, and routed a virtual machine's IPv6 without tracking. After the upgrade from 0.4.0, the machine's outgoing and its incoming IPv6 connection both timed out. Both survived if the host had tracked IPv6 too.

**Cause.** The table turns on tracking for both IP versions. The guest's next segment then creates an entry, counts as a first packet, and is masqueraded to an agent that has no flow for it.

A segment without an entry looks the same if it belongs to a flow of the agent whose entry was deleted.

| option | verdict |
|---|---|
| Mark only SYNs | `conntrack -F` or a flap of the device would then break every container's flow, of which 10 of 10 survive if the container sends first. Not built. |
| One table for each IP version that is tracked already | Only an entry shows that. The first connection of the other version would bypass the egress rule. Not built. |
| A set of the agent's translated flows, which the agent writes | It takes a netlink request at each flow's start and end. Not built. |
| A set of their peers' addresses | An old connection would still break beside a new one to the same server. Not built. |
| **A set that the kernel fills from the forwarded segments** | It needs no request. |

**Fix.** A TCP segment without an entry is marked only if it is a SYN, or if its tuple is in the set. A SYN-ACK or data with PSH keeps a tuple there for 5 days, and a FIN or an RST for 150 s.
An update now replaces the tables' rules instead of the tables, so the sets outlive a restart. If the kernel refuses that, as after a saved ruleset with other declarations, the tables are replaced.
`conntrack -F` also no longer moves a container's older connection from the uplink to the agent.

**Cost.** Three more rules for each inner address in the forward chain of both tables, and a hash update in each for a segment with PSH. That was not timed. It was run only on Linux 7.3.
After `conntrack -F`, a flow no longer survives if it is not in the set: beyond 262,144 tuples, after the timeouts above, or if it has been idle since before both a flush of the ruleset and a restart.

**UDP.** A datagram has no SYN, so an untracked flow whose guest sends first is still taken for a new one, and changes its source address. A new flow's first datagram is the same packet on the same host, and must not bypass its egress rule.
That is by reading, and no second reader has checked it as a limit.

**Tests.** `default_route_leaves_an_untracked_connection_its_path`, `containers_connections_keep_their_paths_after_their_tracking_entries_are_deleted` and `default_route_replaces_the_table_of_a_saved_ruleset`. Both of the tester's connections now survive the upgrade.
