# An idle device lost a cluster that was replaced between two refreshes

**Found by** an independent model tester, who repeated the limit that [outside-endpoint-loses-the-cluster](outside-endpoint-loses-the-cluster.md) had left: two new gateways joined, the two old ones drained 10 s later, and an idle device's next request never arrived.

**Cause.** Only the inside end knew the new addresses, and it had nothing to send.

**Fix.** An inside endpoint records when each gateway became ready (`Turnover`). When the oldest ready gateway becomes a younger one, it sends an optional probe on each idle flow whose outside peer was last heard through a gateway that has gone, spread over eight horizons.
Gateways that were there before its first flow count as equally old, so the death of one of them causes nothing. Nor does a replacement that took longer than `keepalive_interval`.

The probe alone was not enough. A device asked an unlisted sender for the list only at its *second* segment, and its ACK of the first left the backend no reason to send one. It now remembers that sender, and asks it when no listed gateway answers.

**Rejected.** Probing only flows that were idle since before the new gateways joined misses a device that sent a little afterwards, since that refreshes no list.

**Cost.** One recovery for each such flow. A filtering NAT drops the probe: there only the device's own keepalives, DNS or anycast find the new gateways.

Tests: `idle_device_survives_the_replacement_of_every_gateway`, and for the cost `death_of_the_oldest_gateway_causes_no_probe_of_a_flow_that_was_opened_beside_a_survivor`.
The NAT is `known_issue_idle_device_behind_a_filtering_nat_misses_a_quick_replacement_of_every_gateway`.
