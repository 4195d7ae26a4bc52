# A stale endpoint ended a drained gateway's wait

**Found by** an independent model tester, who [checked the proofs](../reviews/configuration.md#proofs-and-limits) of the start.

**How it showed.** Gateway 2 drains. A host is paused, gateway 1 revokes a backend and dies, and gateway 2 starts. Once the host resumed, the revoked backend served again.

**Cause.** Any endpoint whose copy was as recent as the gateway's ended the wait for the former members. No copy shows that there is no later one.

| option | result |
|---|---|
| Accept only a copy that is later than the gateway's | Not built. That endpoint may have missed a second change. |
| Accept an endpoint that has heard the former member until it fell silent | Not built. The endpoint cannot tell that member's death from a cut link, behind which it confirms a change. |
| No endpoint ends the wait (chosen) | It deletes `has_current_holder`. |

**Cost.** Availability. If every peer that has outlived a drained gateway dies before that gateway is back, it opens no flow and registers no new process until one of them returns or is evicted. A restarted backend's former flows wait as long for their resets. In a site of two, one death during the other's restart is enough.
The same holds if a site stops gateway by gateway, and the last one never returns. Established flows continue, and `pumice status` names the gateways.

**Tests.** `drained_gateway_keeps_a_revocation_that_its_first_endpoint_has_missed_too` and `drained_gateway_carries_established_flows_while_it_waits`.

## A reproduction whose set-up the fix broke

A reproduction on real processes moves a port block to another host while gateway 2 is drained. That host opens 16 flows and is cut off for 8 s. Gateway 1 dies, gateway 2 starts with its stale state, and the block's former owner boots and connects 8 times.
It first waited for that host's registration, which the fix withholds, so it ended with a set-up error.

The adapted one connects during the wait, evicts gateway 1 once the later copy is heard, waits 4 s, and connects 8 times more. It passed 3 of 3 runs: no tuple was shared, and the 16 old and 8 new flows worked.

**A second reader, also a model, finds it as strict.** The faults and the first 8 connects are the same, and any flow of theirs still counts. Both assertions remain, and it also requires 8 new flows, where the original passed with none.
It still catches the bug: in one run of 0.4.0, both hosts got 8 of the tuples, and 8 old flows stalled.
The pause of 4 s delays only the added connects. The script does not check that a connect succeeds at once after the eviction, nor an eviction before the copy is heard. The original had no eviction.

Two things showed on the way, and neither is changed:

- Without the 4 s, the 8 connects just after the eviction were refused with `egress_conflict`, in 4 of 4 runs. In the simulator, a connect at the eviction is refused too, and one 0.5 s later succeeds. By the code, the fetched generation is not accepted while a member is missing, and that wait is already overdue. The refusal shares no tuple.
- `pumice evict` warned that the gateway "knows no such process", although the eviction ended the wait. The warning is misleading here: it depends only on the preview of evicted processes, which was empty.

No simulator test had this scenario: those of the drained gateway moved the block but checked only the revocation, and those of tuples had no drain. `drained_gateway_with_a_stale_block_assignment_shares_no_tuple` now has it. If the gateway starts without the record of its drain, an old flow is reset and the test fails.

## An eviction before any later copy is heard

This is open, and the second reader saw it in the simulator only. If the block's holder is still silent when the eviction ends the wait, the gateway opens flows under its saved configuration, and a new flow takes one of the holder's tuples.
The gateway then knows no more than [a crashed one that starts alone](../startup-discovery.md#what-remains-and-why). No fix was tried. The test is `known_issue_eviction_that_ends_a_drained_gateways_wait_shares_no_tuple`.
