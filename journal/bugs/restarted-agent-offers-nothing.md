# A restarted agent refused connections, or waited for its weight file

**Found by** an independent model tester.

| trigger | effect | cause | fix |
|---|---|---|---|
| Five restarts of the only backend's agent, with a health check | 57 of 1,200 connections were refused. | The weight was 0 until the first check. | The state file says whether every check passed. If so, that holds until the first check ends. None was refused. |
| A restart while the weight file blocks | An established flow stalled for 45 s. | [An earlier fix](blocked-file-stops-an-endpoint.md) reads the file before the start. | That read ends after 1 s, and the weight is then 0 until a poll succeeds. The flow stalled for 2.0 s. |

Waiting for the first check would have delayed established flows by its duration.

**Cost.** One more byte in the state file, which earlier releases ignore. A server that fails while no agent runs gets connections until the first check ends.
After the upgrade from 0.3.0, or if one of several checks was failing, the agent waits for its first checks as before.

**Tests.** `restarted_agent_keeps_its_health_until_its_first_check_ends` and `flows_continue_after_a_restart_while_the_weight_file_cannot_be_read`.
