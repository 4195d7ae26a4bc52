# Dry runs omitted flows

**Found by** an independent model tester.

| dry run | cause | state |
|---|---|---|
| `evict` counted 15 of a host's 21 flows. | It omitted the heartbeat's `mapping_count`, which has the outbound UDP flows and pings. | Fixed: `dry_run_of_an_eviction_counts_outbound_udp_flows`. |
| `evict` omitted a backend that only a peer hears. | It reads the gateway's own directory. | It now warns [as `flows` does](close-misses-an-unheard-backend.md): `dry_run_of_an_eviction_warns_at_a_gateway_that_lacks_a_backend`. The count is still too low. |
| `config apply` counted nothing for a protocol that an egress rule loses. | A reservation had no protocols, so nothing retired. | Fixed since reservations have them: `dry_run_counts_the_udp_flows_of_a_removed_protocol`. |
| `config apply` counts nothing for a narrower `allowed_sources` of a UDP service, or for a revocation. | The preview lists only retired entries and removed UDP addresses. | Open, with two expected failures. No fix was tried. |
