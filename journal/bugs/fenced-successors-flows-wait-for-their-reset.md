# A fenced successor's flows wait for their reset (open)

**Found by** an independent model tester, who [reviewed `94b445c6`](../reviews/late-fixes-of-testers.md#a-fenced-successors-flows-wait-for-their-reset).

**How it showed.** The cluster time jumps by a day, a backend is paused for 11 s, and an older process with its credential is first heard meanwhile. The older process won in 3 of 3 runs, and the successor's 10 plain flows stalled. The run that waited saw their resets after 106 s. Version 0.4.0 resets them at their next segment.

**Cause,** by the code. The older process gets no jump in its challenges, so it is accepted as a predecessor, and the successor's flows wait as for a paused process. Its acceptance carries the whole cluster time, which raises its epoch above the successor's.

| option | result |
|---|---|
| Withhold jumps only while the registered process has a lease, as before | The resets were prompt in 2 runs, but the wrong process wins after a gateway's pause, which is worse. |
| Give the acceptance the same limited time as the challenges | Not built, for lack of time. The successor should then win. |

**Test.** `known_issue_flow_of_a_successor_that_is_fenced_after_a_jump_is_reset_promptly` accepts either winner, if a request arrives or is reset within 10 s. It first checks the case without a jump, and that the late reset does come.
