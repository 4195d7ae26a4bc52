# Dry runs omitted flows

**Found by** an independent model tester.

| dry run | cause | state |
|---|---|---|
| `evict` counted 15 of a host's 21 flows. | It omitted the heartbeat's `mapping_count`, which has the outbound UDP flows and pings. | Fixed: `dry_run_of_an_eviction_counts_outbound_udp_flows`. |
| `evict` omitted a backend that only a peer hears. | It reads the gateway's own directory. | It now warns [as `flows` does](close-misses-an-unheard-backend.md): `dry_run_of_an_eviction_warns_at_a_gateway_that_lacks_a_backend`. The count is still too low. |
| `config apply` reports 0 of the 20 UDP flows that a removed protocol of an egress rule and a narrower `allowed_sources` end. It counts nothing for a revocation. | The preview lists only retired entries and removed UDP addresses. | Fixed: `config/ended_flows.rs` lists each cause that ends flows without a retired entry, also a UDP service that loses its public access or its affinity. The three `dry_run_counts_*` tests of `operator_reports.rs` show it. |

The removed protocol first looked fixed in the simulator, whose default route gives UDP a reservation that retires. The real gateway still reported 0.

The counts are upper bounds from the heartbeats: all flows of the service, or all UDP flows and pings of the rule's hosts. An exact count would need a listing from every endpoint.
