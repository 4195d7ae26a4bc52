# Crashes of other backends prevented the resets of lost plain flows

**Found by** an independent model tester. With a crash every 1 or 2 s, 6 of 20 lost flows got no RST in 60 s with 3 or 10 gateways, and 19 of 20 with 40.

**Cause.** After a backend's lease lapses, a gateway has no bound on its flows until every peer has reported one. Meanwhile the evidence for the whole service was *unavailable*, which dropped every waiting lookup.
A lookup waits about 2 s, so nearly each one met a lapse.

**Fix.** Such a backend's last thresholds still cover the flows that it had when it sent them, as those of a backend in lease do. So it only limits the time up to which its services' index is complete.
An earlier segment is judged at once, and a later one waits for the peers' bounds.

**Cost.** While a backend has no bound, an unclaimed segment of its services waits for up to 10 s, within the existing limit of 16,384 such lookups.

**A second cause.** With only that, one flow of 20 still took 16 s. A lookup also asks the backend that would get the tuple's SYN, and timed out if that one had just crashed.
Now it lists its candidates again once those that owe an answer have lost their leases. A silent one whose bound covers the flow still prevents the RST.

**Tests.** `lost_flows_are_reset_while_other_backends_crash_every_second` had 7 of 20 resets before, and `lookup_outlasts_the_crash_of_a_backend_that_is_no_candidate` had 11. Both have 20.
