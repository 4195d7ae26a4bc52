# A move to a network with NAT64 broke every flow

**Found by** an independent model tester. After a move from IPv4 to IPv6 only, 10 of 10 flows were reset and no new one opened, although DNS64 gave addresses for the seed's name.

**Causes.** The socket was [bound to IPv4](loopback-answer-strands-an-endpoint.md). And flows use only listed gateways, whose addresses were all IPv4. The translated seeds answered with the version of the known list, so nothing was fetched.

**Fix.** The socket serves both IP versions. If no listed gateway has answered a search for 1 s, and an unlisted seed answers with the known list's version, the device lists that seed and suspects the others.

**Cost.** On such a network the device can use only the gateways that its seeds name. One that has only literal IPv4 seeds still needs a translator on its host.

**Test.** `device_uses_a_seed_that_is_another_address_of_an_unreachable_gateway`.
