# A service at an endpoint's underlay address stalled that endpoint's flows

**Found by** an independent model tester, on real processes. A reload added a service whose IP address was a backend's own, and that backend's flows of another service stalled.

**Cause.** With `[plain]`, a gateway routes every service address to its TUN device, and so its datagrams to that backend.

**Fix.** A reload is refused if a new service address or egress prefix has the underlay address of a known endpoint.

**Limit.** A start has no directory, and is not checked.

**Test.** `reload_adds_no_service_at_the_underlay_address_of_an_endpoint`.
