# Crashes of other backends prevented the resets of lost plain flows

**Found by** an independent model tester. With a crash every 1 or 2 s, 6 of 20 lost flows got no RST in 60 s with 3 or 10 gateways, and 19 of 20 with 40.

**Cause.** After a backend's lease lapses, a gateway has no bound on its flows until every peer has reported one. Meanwhile the evidence for the whole service was *unavailable*, which dropped every waiting lookup.
A lookup waits about 2 s, so nearly each one met a lapse.

**Fix.** Such a backend's last thresholds still cover the flows that it had when it sent them, as those of a backend in lease do. So it only limits the time up to which its services' index is complete.
An earlier segment is judged at once, and a later one waits for the peers' bounds.

**Cost.** While a backend has no bound, an unclaimed segment of its services waits for up to 10 s, within the existing limit of 16,384 such lookups.

**Still slow.** In the tester's case, where five of nine backends are down at any time, one flow of 20 took 16 s. Probably its lookups had asked a backend that had just crashed, which ends them without an RST.

**Test.** `lost_flows_are_reset_while_other_backends_crash_every_second`: 7 of 20 before, 20 of 20 after.
