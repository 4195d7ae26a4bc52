# A sender's idle time reset a successor's live flow

**Found by** an independent model tester, as two regressions of [the ordering by uptime](wall-clocks-misorder-processes.md). All wall clocks were right.

| trigger | how it showed |
|---|---|
| A gateway and a successor start behind a partition. The gateways meet, but each still hears one process. A flow of the successor, idle since before then, sends through the old process's gateway. | On real processes, 5 of 5 flows were reset in both runs, although a peer had the successor in lease. The build before the ordering kept them. |
| The old process's gateway is suspended for 20 s, and hears no peer afterwards. | The simulator reset the successor's idle flow. |

**Cause.** A gateway took any peer from before the denying process's first absence for a predecessor.

1. A process does not miss a gateway that it has never heard of, so a successor can be older than that absence. A raise of the counter waits for the peers' answers for this reason, and the new reset did not.
2. The gateway kept the latest such time that it had ever computed, on its own clock. After its suspension that time was too recent by as much, and it stayed in use although the process had withdrawn its claim.

**Fix.** A record whose counter is not lower is reset only once the peers have been asked, and none reports another process. The time follows the latest heartbeat, and is unknown once that has none.

**Cost.** After a step of the backend's wall clock, the first reset of a predecessor's flow waits for the next lease check and the peers' answers, as a raise does.

Tests: `idle_flow_of_a_successor_that_a_peer_reports_is_not_reset`, `suspended_gateway_resets_no_idle_flow_of_a_successor`.
