# An upgrade restored the plan from before a rollback

**Found by** an independent model tester, on real processes. The gateways were rolled back to 0.3.0, got another `via` or other egress ports by the documented steps, and were upgraded again. They then kept the former values against their files.

**Cause.** Version 0.3.0 replaces no plan backup, so an endpoint of this version still had the one from before the rollback.

**Fix.** An endpoint discards its backup once ready gateways have accepted it for three heartbeat periods without a `leased_count`, which 0.3.0 lacks. One answer with it starts that time again, so a mixed cluster keeps the backup.
An endpoint may have been silent meanwhile. So a 0.3.0 peer with the starting gateway's own settings also ends the start check, which it did not before.

**Tests.** `endpoint_discards_its_plan_backup_while_only_gateways_of_an_earlier_release_run` and `peer_with_the_same_settings_and_no_plan_ends_the_start_check`.
