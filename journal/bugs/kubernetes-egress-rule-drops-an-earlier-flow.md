# An egress rule dropped an unanswered flow that began before it

**Found by** an independent model tester. A pod sent logs over UDP before and after its rule applied. On a node with `snat` or without NAT, 0 of 40 later datagrams arrived. Once rules took the hosts of `nodeSubnet`, flows to those had the same fate, also at the upgrade.

**Cause.** `ct state new` matches every packet of an unanswered flow. The table marked such a flow after its tracking entry had fixed the source, so it entered the device with a foreign address, and each packet renewed the entry. Linux deletes an entry whose output device changes only if it is masqueraded.

| option | result |
|---|---|
| Mark only unconfirmed entries | Not built. A one-way flow would keep the node's address for good, also on masquerading nodes, and so would the retransmissions of a SYN that the partner's firewall drops |
| Delete all unanswered entries of the pod | Not built. It drops the replies of the cluster's DNS that are in flight as the pod starts |
| **Delete the unanswered entries that the rule takes** | 39 to 40 of 40 datagrams arrive, with `snat`, with `masquerade` and without NAT |

**Fix.** After a change of the egress pods, of the cluster's hosts or of the whole table, the agent dumps the unanswered entries. It deletes those that a rule takes and whose source is no inner address.

**Cost.** One dump for each such change. A datagram between the change and the deletion is lost, and so is a reply in flight to a deleted entry. The selection now exists twice, in nftables and in `Entry::is_stale`.

**Tests.** `unanswered_flows_move_to_their_rule_on_a_node_without_masquerading`, which fails with the former program, and `only_an_entry_that_the_rule_takes_from_another_source_is_stale`.
