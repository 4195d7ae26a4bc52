# Bad endpoint arguments exited with 1

**Found by** an independent model tester, for nine kinds of argument. The units restart status 1 every second without a limit.

**Cause.** Only a bad file gave 2.

**Fix.** Invalid settings do too. A conflict with an address that the host or a gateway has now stays 1, since a retry may succeed. A configuration file without `gateways` is accepted beside `--gateway`.
One case of `running_agent_and_foreign_device_are_left_alone` expected 1 for `--service` without a credential, and now expects the documented 2.

**Test:** `endpoint_arguments_that_can_never_work_exit_with_2`.
