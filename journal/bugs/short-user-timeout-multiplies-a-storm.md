# A short `user_timeout` multiplies a storm

**Found by** an independent model tester. With a `user_timeout` of 10 s on three starved cores, the replacement of 3,000 backends timed out up to 3,856 flows. None timed out with 120 s.

In the model, a burst that needs under 3 s of the gateways' CPUs broke 236 flows behind routers with that `user_timeout`, and 213 with steering endpoints.

**Cause.** Such a burst [lasts three to four times its work](overload-delays-recoveries.md#open-the-burst-itself), which is nearly this `user_timeout`. No interval between resends exceeds a twelfth of it, here 0.83 s, so the flows cannot back off to the horizon either.

**Failed attempts.** Each raises that bound to the horizon, up to the default's 10 s. Each row is one run.

| the longer bound applies | broken flows behind routers | regression seeds that fail |
|---|---|---|
| never | 236 | 0 |
| always | 0 | 1 |
| after `Queued` | 123 | 0 |
| after a silence of 2 s | 37 | 0 |
| to openers | 53 | 1 |

In that seed, 1030088718, a lost flow was reset 1.7 s after its deadline. Another failed in all four runs for [an unrelated cause](denied-session-waits-behind-a-lossy-path.md), and is not counted. Only the second row saves the burst, and it makes every cluster with a short `user_timeout` and a long horizon later, overloaded or not. A flow cannot tell a datagram that a full socket drops from one that is lost.

**The replacement itself** is also beyond its cores. In two more runs, 373 and 4,020 flows broke. In the first, the gateways and endpoints used 89 CPU-s, which is all that three cores have in 30 s, and only 26,164 of 60,000 long flows were opened. That is the [limit beyond capacity](../../docs/overload.md).

**Test.** `known_issue_burst_that_needs_a_quarter_of_a_short_user_timeout_breaks_no_flow`.

## Status

It stayed open at first. Three more attempts were coded, which exempt SYNs from the longer bound. With a bound of 1.5 s, 0 flows broke behind routers and 82 with steering endpoints; with the horizon, 0 and 40; with 1.5 s and [a move at every third timeout](overload-delays-recoveries.md#status), 0 and 1.
The first failed no other simulator test, and the same 4 of 40,000 fresh seeds as without it. It was not kept, since it still breaks flows in the default mode, its routed burst ends only 0.9 s before `user_timeout`, and it exceeds the guaranteed twelfth of `user_timeout` between resends.

**Fixed** later. [Reading a storm first](../one-scheduler.md#a-burst-beyond-capacity) had raised the broken flows to 734, and [backends that choose gateways](../inside-steering.md) lowered them to 47.
Counts of each frame then showed that gateways read about 3,000 duplicates a second and answered most with `Queued`, which the bound of a twelfth overrode. So that bound now yields to `Queued`, and no flow without such a report is later.

| the bound is at least 10 s | of the time that remains, at most | broken | longest stall, s | packets a flow |
|---|---|---|---|---|
| never | a quarter | 47 | 9.9 | 12.9 |
| after `Queued` | a quarter | 0 | 8.6 | 9.5 |
| always | a quarter | 0 | 7.1 | 8.9 |
| after `Queued`, and for the next wait | a third | 0 | 6.8 | 8.2 |
| **the same** | **half** | 0 | 5.7 | 7.7 |

The next wait counts because a gateway that reads a storm sends no second notice. The test is now `burst_that_needs_a_quarter_of_a_short_user_timeout_breaks_no_flow`.
