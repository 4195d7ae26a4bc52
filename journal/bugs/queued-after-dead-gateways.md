# `Queued` turned the time spent on dead gateways into a backoff

**Found by** `zone_loss_on_a_lossy_network_has_a_short_tail`, when an unrelated change shifted its random losses: one recovery took 2.25 s. With eight other sequences of losses, three had one flow above 2 s: 2.2, 2.3 and 2.9 s.

**Cause.** In the two longest, a device had tried dead gateways for up to 1.6 s. The survivor's query was lost, so it sent `Queued` with a hold of one round trip, and the forwarded segment was lost too. The device waited twice its whole silence, which says nothing about that gateway's queue.

**Fix.** In the first 2 s of a wait, a hold under 250 ms postpones the resend by at most 667 ms. The longest recovery of both runs is now 1.7 s.

**Cost.** In twelve simulated storms, packets for each flow rose by at most 5%. The longest stall moved by up to 0.3 floors either way, and in one storm from 3.6 to 4.8.

The third run had [another cause](flow-leaves-the-gateway-that-a-search-found.md).

Test: `short_hold_after_dead_gateways_leaves_a_resend_within_p4`.
