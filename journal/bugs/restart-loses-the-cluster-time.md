# After a restart of all gateways, an older process fenced its successor

Found by an independent model tester, and in 8 of a million seeds. A backend whose clock was an hour ahead was cut off, the gateways restarted with saved state, and a replacement took 20 flows. The old process returned, and all 20 were reset, in 3 of 3 runs.

## Cause

- The cluster time was not saved, so the successor got the lower epoch.
- The first survivor ended a gateway's wait for that time, even if it had missed a jump. A new process with a pending connect counted as a survivor.

## Fix

New processes wait for the whole [discovery](../startup-discovery.md), and only established flows mark a survivor. `last-run.bin` has one reading of the wall clock and the cluster time. It is written when their difference changes by a second, and daily while there is one.

| what to save | result |
|---|---|
| The cluster time | An epoch is that time minus an uptime, so a successor that started during the outage gets an epoch before the save. |
| Its lead over the wall clock | A gateway whose clock was unset at the save would advance the cluster by decades at each start. |
| **Both clocks** | The downtime is their difference, unless that is negative or over a year. It is added only if no running peer has the time, so a corrected wall clock causes no jump in a rolling restart. |

## Tests

`successor_wins_after_a_restart_of_all_gateways_with_their_saved_cluster_time`, `pending_connect_does_not_end_the_wait_of_a_gateway_with_an_unset_clock`, and the four seeds of `successor_wins_although_the_first_survivor_has_missed_a_jump_of_the_cluster_time`, which used to assert the wrong winner.
