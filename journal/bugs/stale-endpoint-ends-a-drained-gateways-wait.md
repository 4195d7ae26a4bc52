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
