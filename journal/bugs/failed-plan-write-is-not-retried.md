# A failed write of the plan backup was not retried

**Found by** an independent model tester, by reading. After one failure, such as a full disk, a TUN agent's `.plan` file stayed empty or outdated until the plan changed. A restart of the agent and of all gateways then kept no address.

**Cause.** The agent took the backup for saved before it wrote it, so as not to log each failure.

**Fix.** It retries once a second, and logs only the first failure.

**Test.** `failed_write_of_the_plan_backup_is_retried`.
