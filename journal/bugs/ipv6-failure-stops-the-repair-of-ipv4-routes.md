# A host without IPv6 did not get its IPv4 plain routes back

**Found by** an independent model tester, on real processes. IPv6 was disabled on a running gateway's host, and its plain device then went down. The IPv4 service's route did not return, although such a gateway remains the routers' last resort.

**Cause.** The repair ended at the first failed check of a host setting, and at the first route that the kernel refused.

**Fix.** It tries every route, and then reports the first failure. A start and a reload still check the host first.

**Test.** `gateway_restores_its_ipv4_routes_while_ipv6_is_disabled`.
