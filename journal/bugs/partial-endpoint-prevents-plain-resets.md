# One endpoint that could not reach one gateway prevented every reset of a lost plain flow

**Found by** an independent model tester. With an unrelated inside client cut from one of three gateways, 0 of 10 lost flows got an RST in 280 s.

**Cause.** An RST needed equal digests of the endpoints at all gateways, and these differ for as long as the cut lasts. Equality is more than the rule needs: a gateway must only know of every endpoint that a peer has.

**Fix.** While digests differ, `Census` lists the digest's terms for the *partial* endpoints: those without a lease, and those that report answers from fewer gateways than the cluster has.
If the other terms have the same sum, and the receiver has each listed endpoint and lease, its list is a superset and counts as agreed. The gateway that lacks an endpoint still resets nothing, and relays the segment.

**Rejected.** Accepting an endpoint that the peer has in lease and the receiver as silent. It leaves the receiver's list after `holder_timeout`, and a lookup that was waiting would then reset its live flow.
Subtracting one's own terms from the difference of the digests needs no field, but finds only a single endpoint.

**Cost.** A trailing field of 8 bytes for each partial endpoint, sent only during a disagreement. Resets still wait if there are more than 120, if an older gateway is the one that lacks a lease, or if every gateway lacks some endpoint.

**Test.** `lost_flows_are_reset_while_endpoints_cannot_reach_one_gateway`. Its first version passed without the fix, because the segment was relayed to the gateway that had carried the flow.
`gateway_that_loses_a_backend_for_longer_than_holder_timeout_resets_none_of_its_flows` covers the gateway with the shorter list.
