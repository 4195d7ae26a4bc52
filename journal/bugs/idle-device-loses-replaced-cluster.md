# An idle device lost a cluster that was replaced between two refreshes

**Found by** an independent model tester, who repeated the limit that [outside-endpoint-loses-the-cluster](outside-endpoint-loses-the-cluster.md) had left: two new gateways joined, the two old ones drained 10 s later, and an idle device's next request never arrived.

**Cause.** Only the inside end knew the new addresses, and it had nothing to send.

**Fix.** An inside endpoint records when each gateway became ready (`Turnover`). When the oldest ready gateway becomes a younger one, it sends an optional probe on each idle flow whose outside peer was last heard through a gateway that has gone, spread over eight horizons.
Gateways that were there before its first flow count as equally old, so the death of one of them causes nothing. Nor does a replacement that took longer than `keepalive_interval`.

The probe alone was not enough. A device asked an unlisted sender for the list only at its *second* segment, and its ACK of the first left the backend no reason to send one. It now remembers that sender, and asks it when no listed gateway answers.

**Rejected.** Probing only flows that were idle since before the new gateways joined misses a device that sent a little afterwards, since that refreshes no list.

**Cost.** One recovery for each such flow.

Tests: `idle_device_survives_the_replacement_of_every_gateway`, and for the cost `death_of_the_oldest_gateway_causes_no_probe_of_a_flow_that_was_opened_beside_a_survivor`.

## Behind a filtering NAT

The NAT drops that probe. Keepalive replies carry no list version either, so such a device learned of new gateways only from its hourly refresh or a long drain.

**Fix.** Only the device's own gateway can reach it, so that one tells it, when a gateway joins and not when the old ones leave. The device leaves a `ListWatch` there, which is a request with one delayed answer.
The answer only starts an ordinary refresh, so forging one changes no list. A gateway that returns to its address is news only to the watches that began while it was away, so a rolling restart draws few fetches.

| rejected | why |
|---|---|
| the list's version in each keepalive reply | It needs an overlap of up to 56 s, and the IPv6 device has 0.23 MB a month to spare. |
| notifying the sources of recent keepalives | A spoofed keepalive would draw two replies. |
| a probe from the backend at each join | It costs a recovery for every idle flow of the cluster. |

**Wrong guess.** Sending the watch after each refresh and keepalive seemed to cover a new flow. A device that had its list before it connected sent none for 28 s, so a handshake now brings the refresh forward.

**Cost.** One datagram in 50 minutes, and a table in the gateway that it may lose. A device fetches a changed list at once, where it did so within the hour.

**What no design can do.** Old and new gateways must run together for long enough to tell the devices: 250 ms, two round trips, and a second for each 2,000 devices of a worker. Without an overlap, the device receives the same, namely nothing,
whatever the new addresses are, and only DNS or `anycast` can name them. The watch and its answer are sent once, so a device that loses either is as before until it renews the watch.

Tests: `idle_device_behind_a_filtering_nat_survives_a_quick_replacement_of_every_gateway`, and those of `list_watches`.
