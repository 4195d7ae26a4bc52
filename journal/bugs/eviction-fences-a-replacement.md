# An eviction fenced the replacement of a young endpoint

**Found by** fresh seeds with zones: about 1 in 1,000 ended with a running endpoint that no gateway served. Ten of the eleven reported seeds had this cause.

**Root cause.** An acceptance can raise an epoch above the one that the gateway has recorded, so an order covered 100 ms more, up to its own time. For an endpoint younger than that, it covered everything before the order.
A replacement whose wall clock is behind takes its epoch from the cluster time, which arrives a path's delay late. So its epoch preceded the order by 1 to 4 ms. In seed 4000901001206 no clock was shifted: truncation to milliseconds had moved the cluster time ahead.

**Fix.** An epoch does not exceed its process's start, and the gateway has an upper bound for that: the arrival of the last heartbeat less its uptime. The order now covers no more than that bound and 1 ms for truncation.
Another gateway's clock can lead by the delay between the two, which is at most the sum of their delays to the endpoint, so the bound also holds for an epoch from that gateway.

| seeds with zones | failures before | after |
|---|---|---|
| 10,000 from 4000700000000 | 8 | 1 |
| 20,000 from 4000910000000 | not run | 2 |

**Limit.** If both processes start within a round trip, the replacement's epoch can still be covered. A gateway knows each start only that precisely.

Tests: `eviction_spares_a_replacement_whose_epoch_precedes_the_order`, `eviction_can_fence_a_replacement_that_starts_within_a_round_trip_of_its_predecessor`, and the regression seeds.

## Open: a paused gateway evicts itself

The three remaining failures (4000700009376, 4000910008242, 4000910013242) are the known issue of a replacement gateway that is paused from its start, for 2.1 to 3.7 s, and then drains.
By the code, it computes its start from a cluster time that has waited in its socket, which matters only if its own clock is behind. In the first seed the cluster time had jumped by a day, so the clock need not be unset.

| remedy, not built | objection |
|---|---|
| Decide after a peer has acknowledged the eviction, which bounds the age of the reading. | A rightly evicted gateway drains up to a period later. |
| Decide only after the controller has run without a pause for some time. | It needs another timer, and assumes that the backlog is read by then. |

## Seeds of the same sweep that show documented limits

| seeds | schedule |
|---|---|
| 650054149, 4670003220 | A process with a clock a day ahead is replaced by one with a correct clock while the only gateway restarts. A survivor that has missed the jump ends the gateway's wait, so the successor gets the lower epoch and is fenced. This is the limit of [seed 620033508](../epochs.md#the-last-two-cases). The leak in the second is a live flow of the older process, which the simulator does not close. |
| 650000354 | The report blamed a client's missing lease after a key retirement, but that client is accepted throughout. A restarted gateway hears a superseded backend 0.3 s before its successor, gives it a flow, and then fences it. That process's own request waits for 3.2 s, until the next restarted gateway accepts it again. The checker holds a fenced process to P4. It is unchanged, and a test asserts that nothing else fails. |
