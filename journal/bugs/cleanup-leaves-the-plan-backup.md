# `agent cleanup` left the plan backup

**Found by** two independent model testers. `STATE_FILE.plan` remained after `pumice agent cleanup`.

**Cause.** The command deletes both files, and then runs an agent to reset the flows. That agent saved its plan backup.

**Fix.** No plan backup is saved beside a deleted state file.

**Test.** `deleted_state_file_gets_no_plan_backup`.
