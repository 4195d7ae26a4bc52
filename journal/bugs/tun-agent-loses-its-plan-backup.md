# A restarted TUN agent had lost its plan backup

**Found by** reading, and shown on real processes. All gateways stopped, a TUN agent restarted, and a gateway started without the egress rule of its flow. It applied that [change, which a reload refuses](restart-applies-a-refused-change.md).

**Cause.** The state file has the flows, but not the plan backup. A running gateway replaces it at the first heartbeat, so only a restart while none ran lost it.

**Fix.** The agent saves the backup beside its state file, and a successor that restores flows reads it. Slots of a new kind were not used, since version 0.3.0 would count them as damaged after each rollback.
The first version put the file beside a symbolic link's target, where it took half of the 8 KiB volume of `flows_outlive_a_key_rotation_that_cannot_be_saved`. It now follows the configured path, as the query socket does.

**Cost.** One more file of under 1 KiB, which takes a block of its volume, written at the agent's next timeout after each change of the plan.

**Test.** `restart_of_all_gateways_and_a_tun_agent_keeps_the_egress_rule_of_its_flow`.
