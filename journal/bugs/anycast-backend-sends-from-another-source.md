# A backend with `anycast` was registered and carried nothing

**Found by** two independent model testers. Behind a NAT with a port for each destination, 0 of 10 connections worked. When the host got a second address that its route preferred, 10 of 10 flows were reset.

**Cause.** Heartbeats register the source toward each gateway's own address, and gateways take segments from no other. Nothing checked the source toward the anycast address.

**Fix.** If gateways do not see the address that the routing table gives for the anycast address, the endpoint sends a `NatKeepalive` there, whose reply has the source on that path.
While that differs from a registered one, the endpoint chooses gateways itself. Gateways need no change.

**Rejected.** Pinning the source in the socket fixes only the second address. The first version checked at every inside endpoint, always. That added load for nothing, and an overload test and a regression seed failed with it.

**Cost.** About one more exchange a second for an inside endpoint with `anycast` behind a NAT, and one route lookup a second for any with `anycast`.

**Test.** `anycast_backend_works_behind_every_kind_of_nat`.
