# A lost plan digest ended the start check

**Found by** an independent model tester, on real processes. All gateways restarted with a file that lacked three service addresses with plain flows, while the network dropped datagrams between gateways.
No gateway kept the addresses, and the flows stalled: in the first restart with 16 gateways and 10% loss, and in the second with 8 gateways and 25%. Without loss, six restarts each of 8 and of 40 gateways passed.

**Cause.** A regression of [the check beside version 0.3.0](upgrade-restores-a-plan-from-before-a-rollback.md). A peer whose summary had arrived before any `PlanDigest` counted as a gateway of that version, and its equal file ended the check.
The gateway then announced its unchecked plan as final, and every peer with the same file returned to that plan.

**Fix.** Only a peer whose summary names version 0.3.0 counts as one without a plan.

**Test.** `summary_that_precedes_the_plan_digest_does_not_end_the_start_check`. The two tests beside it now give their peer that version. After the fix, 8 restarts with 16 gateways and 10 with 8 passed under the same loss.
