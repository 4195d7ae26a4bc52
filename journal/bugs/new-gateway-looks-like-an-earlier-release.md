# A new gateway looked like one of an earlier release, so cookie clients were reset

**Found by** an independent model tester. Backends answered with SYN cookies, and one of two servers began to refuse 0.2 s after a gateway had restarted. In three runs of ten restarts, 5, 6 and 9 clients were reset instead of handed over.

**Cause.** A backend hands no client over while a ready gateway's `HeartbeatAck` lacks `leased_count`, as in 0.3.0. A count of 0 is not encoded, and a new gateway counts its endpoints only at its next pass over the leases.

**Fix.** A ready gateway that accepts an endpoint reports at least 1.

**Test.** `client_with_a_cookie_is_handed_over_just_after_another_gateway_restarts`.
