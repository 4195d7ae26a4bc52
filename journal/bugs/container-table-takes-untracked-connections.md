# The table for containers takes established connections that were not tracked

**Found by** an independent model tester. A host masqueraded IPv4, and routed a virtual machine's IPv6 without tracking. After the upgrade from 0.4.0, the machine's outgoing and its incoming IPv6 connection both timed out. Both survived if the host had tracked IPv6 too.

**Cause.** The table turns on tracking for both IP versions. The guest's next segment then creates an entry, counts as a first packet, and is masqueraded to an agent that has no flow for it.

**It is open.** A segment without an entry looks the same if it belongs to a flow whose entry was deleted. These options were considered, and none was built:

| option | verdict |
|---|---|
| Mark only SYNs | `conntrack -F` or a flap of the device would then break every container's flow, of which 10 of 10 survive now if the container sends first. |
| One table for each IP version that is tracked already | Only an entry shows that. The first connection of the other version would bypass the egress rule. |
| Keep the tuples of the agent's translated flows in an nftables set | It tells the two apart, for a netlink request at each flow's start and end. It is the fix to try. |

The change that caused it stays, since without it every container bypasses its egress rule for good. This breaks connections only when the table appears.

**Test.** `known_issue_default_route_leaves_an_untracked_connection_its_path`.
