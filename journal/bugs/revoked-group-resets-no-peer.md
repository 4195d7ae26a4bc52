# The peers of a revoked group got no reset from restarted gateways

**Found by** two independent model testers, on real processes. Gateways took a group's revocation by a rolling restart. Its host exited, and 10 of 10 clients had no reset 20 s after they sent.

**Root cause.** Only a directory entry links a host to its group, and a restarted gateway answered *revoked* without making one.

**Fix.** A heartbeat or a catch-up hint with a revoked group's credential makes that incarnation a former one. Later gateways inherit that in their catch-up.

**Not fixed.** If every gateway restarts at once after the host has exited, its peers are reset only at `user_timeout`. The settings hold the group's identifier but not its size, and a backup holds the host's identifier but not its group.
The IPv6 backup has no spare byte. Taking every unknown identifier above a revoked one for its host would reset the flows of paused backends.

Tests: `restarted_gateway_resets_the_flows_of_a_revoked_groups_host_that_it_hears`, and `known_issue_restarted_gateway_resets_the_flows_of_a_revoked_groups_host_that_has_exited` for the rest.
