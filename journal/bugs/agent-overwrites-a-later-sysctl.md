# A TUN agent overwrote a sysctl that the administrator had set after its start

**Found by** an independent model tester, on real processes, as a regression of [the raised limits of closed sockets](closed-socket-loses-its-data-at-a-restart.md).
With `tcp_orphan_retries` set to 2 beside a running agent, a restart raised it to 9. A stop set 12 to 0. The same held for `nf_conntrack_tcp_timeout_last_ack`.
After an agent had recreated its deleted device, its stop restored neither.

**Cause.** The device's alias named the raised settings but not their values, so any value passed for the agent's. A recreated device had no alias.

**Fix.** The alias holds each value. An agent changes a setting only if it has the default or the value that the aliases name, and gives a recreated device the alias.

**Limit.** An administrator's later value that equals the agent's is restored to the default.

**Tests.** `agent_keeps_a_limit_that_the_administrator_sets_after_its_start` and `agent_restores_the_default_limit_after_it_has_recreated_its_device`.
