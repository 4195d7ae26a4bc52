# `config check --cluster` said that an unapplied file matched

**Found by** an independent model tester, on real processes. After a rolling restart with other `egress[].ports`, the gateways kept the former rule, and the command exited with 0.

**Cause.** It compared the file with the gateways' files, and not with the values in force.

**Fix.** It lists each `settings_not_applied` as a difference.

**Test.** `start_routes_no_service_at_a_peers_address_and_config_check_reports_it`.
