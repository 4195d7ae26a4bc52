# A gateway without its peers reset the plain flows of a new backend

**Found by** an independent model tester, on real processes. A gateway lost its two peers for 20 s and kept its backend. A new backend registered only with the peers, the router rehashed, and 7 to 10 of 100 flows were reset.

**Root cause.** A peer that vanished in agreement was taken for dead after three periods, so the gateway's list of endpoints counted as complete.

**Fix.** Each heartbeat says how many gateways have answered the endpoint's latest one. While that exceeds the gateways that this one hears, its evidence for a reset is pending. After three periods of that it is cold again,
because the unheard gateway may die without ever reporting its endpoints. Sending no reset after any loss of all peers would delay the resets of a real last gateway by `holder_timeout`.

**Limit.** If the partition also hides the peers from every endpoint of this gateway, it receives exactly what it would receive if they had died.

Test: `gateway_without_its_peers_resets_no_plain_flow_of_a_backend_that_only_they_know`.
`known_issue_gateway_whose_endpoints_have_lost_its_peers_too_resets_no_plain_flow` shows what remains.
