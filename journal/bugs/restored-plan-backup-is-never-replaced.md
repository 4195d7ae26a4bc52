# A restored plan backup was never replaced

**Found by** an independent model tester, on real processes. A TUN agent with flows restarted with a credential that added a service. Later all gateways restarted with that service's address renamed, and applied the rename: 4 of 4 flows stalled. With `STATE_FILE.plan` deleted at the agent's restart, all 4 lived.

**Cause.** A regression of [saving the backup](tun-agent-loses-its-plan-backup.md). A backup has only the addresses that the endpoint's claims cover, but its digest is that of the whole plan. The gateways saw their own digest, and left the backup of the former claims in place. One with an invalid tag stayed likewise.

**Fix.** The agent reports a restored backup's digest with all bits inverted, until a gateway sends another. A starting gateway still requests the backup, and a ready one replaces it. The file is rewritten when the backup's bytes change, not only its digest.

**Cost.** One `PlanBackup` from each gateway at most after a restart of an agent with flows, as before the file existed. A gateway that starts before then also requests the backup if its plan is unchanged.

**Test.** `restored_plan_backup_is_replaced_after_a_change_of_the_credential`.
