# A service at an endpoint's underlay address stalled that endpoint's flows

**Found by** an independent model tester, on real processes. A reload added a service whose IP address was a backend's own, and that backend's flows of another service stalled.

**Cause.** With `[plain]`, a gateway routes every service address to its TUN device, and so its datagrams to that backend.

**Fix.** A reload is refused if a new service address or egress prefix has the underlay address of a known endpoint.

A start omits such a service or rule if its running peer lacks it, and reports `settings_not_applied`. It takes the addresses from that peer's directory. A first version used the gateway's own, and passed in the simulator, but on real processes the captured endpoint never registers.

**Without a running peer.** Gateways that all start at once have no peer's directory. The endpoint's heartbeats arrive, but no challenge reaches it, so their source is unproven, and a replay with a forged source could disable any service.
The gateway therefore omits the address on trial, and restores it unless the endpoint registers from there within 10 s. A trial needs a heartbeat with flows and the digest of another plan, whose sender has not registered within a period.
So neither a restart with an unchanged file nor a new endpoint at a service's address causes one. No trial follows a failed one, so a replay costs one service 10 s, and only before the start check has ended.

The simulator has no routing table, and the former expected-failure test let the endpoint register, which real processes do not. The test now drops a gateway's datagrams to its own service addresses.
A second reader found that this version checked the result only after 33 s, against about 4 s before. It now requires the omission from 4 s after each restart; the gateways need about 2 s.

**Tests.** `reload_adds_no_service_at_the_underlay_address_of_an_endpoint`, `rolling_restart_adds_no_service_at_the_underlay_address_of_an_endpoint`, `start_routes_no_service_at_a_backends_underlay_address_and_config_check_reports_it`, `restart_of_all_at_once_adds_no_service_at_an_underlay_address`, `service_at_the_source_of_heartbeats_returns_if_no_challenge_is_answered` and `restart_of_all_gateways_routes_no_service_at_a_backends_underlay_address`.

## Status

The fix for a restart of all fails behind strict reverse-path filtering. The host routes the endpoint's address to the plain device, so with `rp_filter=1` it drops that endpoint's heartbeats, and no trial begins.
The real-process test, whose hosts have that setting, passed with XDP and failed 18 of 18 runs without it. With XDP a heartbeat probably arrives during the longer set-up, before the route exists.
My first guess, a backend that had no plan backup yet, was refuted by a capture: its heartbeats reached the interface, but not the gateway.

The test now pauses the backend during the set-up. It passes with `rp_filter=2`, and with 1 it is `known_issue_restart_of_all_gateways_captures_no_backend_behind_a_strict_rp_filter`.
A policy rule that keeps the gateway's own UDP off the plain device might fix the whole kind. It was not tried.

The plain device's routes have since moved behind policy rules, so they take no datagram of the gateway's own. The refusal of an endpoint's address is therefore deleted: `reload_adds_a_service_at_a_backends_underlay_address` and `service_at_a_backends_underlay_address_captures_no_datagram` test that the flows continue. The refusal of a peer's address and of a `via` remains.
