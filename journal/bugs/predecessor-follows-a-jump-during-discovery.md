# An unregistered predecessor followed a jump of the cluster time

**Found by** a model developer's sweep of fresh simulator seeds. 731902018 and 741908519 ended with the older of two processes ready and its successor fenced. Version 0.4.0 passes both.

**Cause.** An epoch follows the cluster time until a verdict fixes it. In 0.4.0 a pending connect ended a starting gateway's wait, so the first verdict came after a round trip. Since [that is fixed](../startup-discovery.md), a new process gets only challenges for 2 s, or for a lease if the gateway's clock is unset.
Both seeds replace a process within that time, and another new host's clock is then a day ahead. The outcome was within the documented limit, but the longer wait had made it more likely. The gateway had the information to avoid part of it:

| seed | why the older process got the jump |
|---|---|
| 731902018 | A restarted gateway took the jump from a new process at once, and passed it on in a challenge. The successor, which a former gateway had accepted, had not sent its next heartbeat yet. |
| 741908519 | The gateway was paused for 2.3 s, and compared the two uptimes only while the successor had a lease. |

**Fix.** During its discovery, a gateway keeps a jump that a new process reports, and applies it at the first heartbeat afterwards. By then running survivors have registered. The comparison of uptimes now applies to a registered process without a lease too.

| option | why not |
|---|---|
| Challenges in the discovery carry no time | A successor whose clock is behind would lose the time of a gateway that dies in its discovery. Not built. |
| Ignore new processes' times in the discovery | The first one to register afterwards could fix its epoch before the host with the right clock is heard again. Not built. |
| Defer steps below 1 s too | They cause no new challenge, so an acceptance would raise an epoch that the gateway has already recorded. Not built. |

**A wrong guess.** I expected the second change to repair 741908519, and it still fails. The heartbeats that had waited in the paused gateway's socket showed an uptime that was 2.3 s too low, and the two starts are 1.35 s apart. That is the limit for starts within a round trip.
The scripted case, in which the older process is first heard after the pause, is fixed. Seed 731900127 fails in 0.4.0 too: its successor's clock is set back, and it was not traced further.

**Cost.** One more challenge for new processes at the end of a discovery in which the time would have jumped, as at a gateway with an unset clock. Nothing on the forwarding path.

**Tests.** `old_process_is_fenced_if_the_cluster_time_jumps_during_a_discovery` and `old_process_that_is_first_heard_after_a_jump_is_fenced_if_its_successors_lease_has_lapsed` fail without the fix. 731902018 is a regression seed.
