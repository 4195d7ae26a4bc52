# A plan backup lagged four heartbeats behind a change

**Found by** a fuzzer of plan changes, on real processes. An egress rule was added, and about 4 s later all gateways restarted without it. A flow of that rule stalled in 2 of 2 runs, and in 0 of 1 after the fix. The cause is from reading.

**Cause.** Gateways replaced a backup only at every fourth heartbeat. That limits the traffic of gateways whose plans differ, but applied to all.

**Fix.** A gateway replaces it at the next heartbeat, unless a peer has taken another plan. A restart of all within that period still finds the former backup.

**Cost.** Gateways that have different plans and do not hear each other replace an endpoint's backup at each heartbeat.

**Test.** `plan_backup_is_replaced_within_two_heartbeats_of_a_reload`.
