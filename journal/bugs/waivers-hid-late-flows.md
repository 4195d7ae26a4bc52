# Widened waivers could hide late flows

**Found by** a model's reading of this journal. Several of the simulator's exemptions from the 2 s bounds had been widened after a seed failed, some without a control test.

**Method.** I switched each widening off, alone, for the seeds that had prompted it and the regression seeds, in both sizes. Then I switched all but the rule for earlier drops off together for 300,000 new seeds, half of them with NATs. That rule was off for 100,000 others. Of the 300,000, four failed for want of a waiver: two scripts, each with and without a NAT. The product's own delays, [which the same work removed](rare-schedules-are-late.md), were already fixed.

| widening | seeds that fail without it | verdict |
|---|---|---|
| Lost probe: segments to a failed gateway that a partition drops | none alone | **Removed.** |
| Unheard holder: the wait before the redirection | none | **Removed.** |
| Full recovery table: the evicted flow | none | **Removed.** |
| The healed phase lasts 12 leases | none | **Removed:** 5 s again. |
| Router blackhole: every flow | 137267, 167231, 1000224638, 210067935 | **Narrowed** to flows with a datagram to a failed gateway in those 2 s. Test: `blackhole_exempts_only_the_flows_that_were_sent_into_it`. |
| Router blackhole: judged before the routers' detection, and after a drain of every gateway | 52299713; 55036147, 55064416 | Kept. Routers discard the flow's packets for over 1 s of the 2 s. |
| Lost probe: a late first heartbeat | 42043757, 4001151378, 140853126 | Kept. The only gateway is new, and delays of 0.5 to 1.7 s in each direction keep both ends from registering in time. |
| Lost probe: sends to an isolated or a paused gateway | 4006065064; 140853126, and 210040651 with the first row removed | Kept. The sender's heartbeats to every other gateway are delayed by up to 2 s, or cut off. |
| A foreign gateway is no survivor | 71177011, if the previous row is removed too | Kept. It can open no backup, and the others are paused. |
| A dead peer's late ACK restarts `user_timeout` | 82561266 | Kept. No TCP can tell it from a live peer's. |
| P6 takes the arrival at a paused process | 4011467102 | Kept. The segments were sent and delivered before the departure's bound. |
| No short P5 bound after an earlier drop | 4220013183 | Kept. The checker estimates the next packet as if none had been lost. |
| No short P5 bound for a server that may have moved | 319363, 462112 | Kept. Nothing answers at its former address. |

**What remains.**

- A blackhole of between 1 and 2 s leaves time in which a resend would succeed, so 2 s is not strictly impossible there. A flow that has been silent for 1.25 s backs off, because it cannot tell that from a storm. P4 states the limit of 1 s.
- The rule for lost probes does not check whether the sender had another working gateway. In the five seeds that I traced it had none.
- A sweep of this size misses causes that show once in a million seeds, so a removed rule may be needed again. Its seed should then be traced first.
- The limits of the lab and the audit, which run real processes, were not revisited, nor was the cut of an open-loop load to the window.
