# A new flow took a tuple before the former flows' host had registered

**Found by** reading. All gateways restarted with another `via`, and served it until a host with flows returned its [plan backup](restart-applies-a-refused-change.md). Another host's flow could meanwhile get a live tuple at the new server.

**Fix.** Hosts without flows have a backup too, and it is now requested. If it has another `via`, the gateway opens no flow to those addresses until its start check ends. Openers repeat their SYN, as for any unreachable acceptor.
Keeping the former `via` meanwhile would open flows there that the later change would collide with. The gateway's backups carry the former routes meanwhile, for peers that start later.
The first version replaced no backup for those 30 s. A fuzzer of plan changes then stalled a flow of an egress rule that one restart had added and the next had removed.

**Cost.** A restart of all gateways with another `via` delays the new flows of that route by 30 s. A reload and a rolling restart refuse that change altogether. Each endpoint sends one more datagram after a restart with another plan.

**Tests.** `new_flow_gets_no_tuple_of_an_unregistered_host_after_a_restart_with_another_via`, `changed_via_takes_new_flows_after_the_start_check_and_other_routes_at_once`, `plan_backup_follows_other_changes_while_a_via_is_disputed` and
`known_issue_new_flow_gets_no_tuple_of_a_host_that_is_silent_throughout_the_start_check`.

## Status

The coded delay covers hosts that return within 30 s, if some backup has shown the former routes; with a long table none does. No delay covers every host. Take one execution in which the flow's host is paused, and one in which it has crashed at that instant:
all other processes get the same inputs, and in the second the new `via` must eventually take flows, so in the first it does too if the pause lasts that long.

**Fixed** by [the cluster configuration](../cluster-configuration.md), which replaces this mechanism.
