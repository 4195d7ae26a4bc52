# Above a 4.2 s round trip a device got no gateway list

**Found by** an independent model tester. At 4.5 s, flows opened, but 5 of 5 died with the only seed while two other gateways ran.

**Cause.** A probe's token holds 16 bits of time, which wrap after 4.2 s, and older answers were dropped as forged.

**Fix.** The MAC covers the whole time, so the agent tries up to 16 wraps. A token older than one wrap counts only if no later request has been answered, so a replay on a working path is still refused after 4.2 s.

The first version accepted such answers but left them out of `QueueDelay`, for fear that a gateway's pause would slow the next failover. That made hosts act on old answers at full speed. The longest stall of `storm_whose_queue_outlasts_every_lease_breaks_no_flow`, whose queues are 10 s deep:

| late answers | longest stall | packets for each flow |
|---|---|---|
| dropped, as before | 86.7 s | 46 |
| accepted, delay ignored | 98.7 s | 61 |
| accepted, delay counted up to 4.2 s | 87.9 s | 47 |
| **accepted, delay counted** | 69.1 s | 35 |

**Cost.** A forged answer takes up to 16 hashes to refuse. If every gateway was paused for long, a host's timeouts after the first stay long until its next timely answer.

Test: `device_with_a_round_trip_of_several_seconds_learns_the_other_gateways`.
