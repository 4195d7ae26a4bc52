# A service at an endpoint's underlay address stalled that endpoint's flows

**Found by** an independent model tester, on real processes. A reload added a service whose IP address was a backend's own, and that backend's flows of another service stalled.

**Cause.** With `[plain]`, a gateway routes every service address to its TUN device, and so its datagrams to that backend.

**Fix.** A reload is refused if a new service address or egress prefix has the underlay address of a known endpoint.

A start omits such a service or rule if its running peer lacks it, and reports `settings_not_applied`. It takes the addresses from that peer's directory. A first version used the gateway's own, and passed in the simulator, but on real processes the captured endpoint never registers.

**What remains.** Gateways that all start at once have no peer's directory. The endpoint's heartbeats arrive, but without an answered challenge their source is unproven, so a replay could disable any service. Meanwhile `status` reports `no_backend`, and a reload without the service ends it.

**Tests.** `reload_adds_no_service_at_the_underlay_address_of_an_endpoint`, `rolling_restart_adds_no_service_at_the_underlay_address_of_an_endpoint`, `start_routes_no_service_at_a_backends_underlay_address_and_config_check_reports_it` and `known_issue_restart_of_all_at_once_adds_no_service_at_an_underlay_address`.
