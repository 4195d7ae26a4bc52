# `explain` named a port's owner by a rule that was not in force

**Found by** an independent model tester, on real processes. After a rolling restart whose change of an egress rule the gateways had refused, `pumice explain --public` named another host than the flow's.

**Cause.** It read the file's rules.

**Fix.** It reads the rules in force. `config check --cluster` still compares files; `settings_not_applied` reports the difference.

**Test.** `rolling_restart_with_changes_that_a_reload_refuses_keeps_the_flows_and_is_reported`.
