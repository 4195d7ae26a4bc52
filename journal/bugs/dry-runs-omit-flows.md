# Dry runs omitted flows

**Found by** an independent model tester.

| dry run | cause | state |
|---|---|---|
| `evict` counted 15 of a host's 21 flows. | It omitted the heartbeat's `mapping_count`, which has the outbound UDP flows and pings. | Fixed: `dry_run_of_an_eviction_counts_outbound_udp_flows`. |
| `evict` omitted a backend that only a peer hears. | It reads the gateway's own directory. | It now warns [as `flows` does](close-misses-an-unheard-backend.md): `dry_run_of_an_eviction_warns_at_a_gateway_that_lacks_a_backend`. The count is still too low. |
| `config apply` reports 0 of the 20 UDP flows that a removed protocol of an egress rule and a narrower `allowed_sources` end. It counts nothing for a revocation. | The preview lists only retired entries and removed UDP addresses. | Open, with three expected failures. No fix was tried. |

The removed protocol first looked fixed in the simulator, whose default route gives UDP a reservation that retires. The real gateway still reported 0.
