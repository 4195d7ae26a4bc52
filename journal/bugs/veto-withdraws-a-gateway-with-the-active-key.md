# The endpoints' veto withdrew a gateway that had the active key

**Found by** an independent model tester, on real processes.

One gateway had retired key 1 and was down. A second had activated key 2, and a third had missed the whole rotation. Those two started together, and heard each other before any endpoint.
Both stayed `starting` for over 100 s, so no gateway was ready, although new flows opened. Before [the veto](stale-gateways-outvote-a-retirement.md) both were ready, with the retired key.

**Cause.** The second sealed with key 1, because its only peer lacked key 2, and the endpoints vetoed that. It then remembered that peer as its witness for the 120 s of its probation, and so never asked the endpoints which key to seal with.

**Fix.** A veto discards the remembered peer, if the gateway's file activates a newer key than it seals with. The endpoints then confirm that key.

Test: `gateway_with_the_active_key_stays_ready_beside_one_that_missed_the_rotation`.
