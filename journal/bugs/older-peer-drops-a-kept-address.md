# An older peer's plan dropped an address that a gateway had kept

**Found by** an independent model tester, on real processes. All gateways restarted without a service address that had plain flows, and the first one was heard last. Another gateway then lacked the address, and its flows stalled.

**Cause.** That gateway had the address from a peer, so the backend's plan backup changed nothing and was not stored. The comparison with the older peer started from the file again.

**Fix.** Every distinct backup is stored, with each used address that either the file or the settings in force lack. The first version still compared the [records of routed flows](long-route-table-loses-its-via.md) with the settings in force, and now compares them with the file. It also requested no backup whose digest was that of the plan in force, as after a peer had kept only the routes.

**Tests.** `address_that_a_peer_has_kept_outlasts_the_plan_of_an_older_peer` and `via_that_a_peer_has_kept_outlasts_the_plan_of_an_older_peer`.
