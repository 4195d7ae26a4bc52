# An address that never had a flow cannot be removed

**Found by** an independent model tester. One backend had a plain flow on each of 40 addresses of a service, and reloads removed 10 other addresses one by one. One was refused, in each of two runs. Beside 80 used addresses 8 were, and beside 2 or 20 none. The previous release refused none, but [stalled the flows of a used address](removed-service-stalls-plain-flows.md), which is worse.

**Cause.** The heartbeat's Bloom filter has 128 bits and sets four for each address. Its hash is fixed, so a false positive lasts until other addresses lose their flows.

A false positive also kept a removed or renamed address at a start, undid an accepted reload, or withheld the RST of a lost flow while gateways had different plans.

**Fix.** With two or more addresses, the heartbeat ends with a second filter of one 64-bit word for each, as far as the smallest datagram has room, and eight bits an address. Every decision needs a match in both. By the usual formula, false positives are then 4 in 100 million up to about 120 addresses, and 2% at 1,000. A list of 32-bit hashes would end at 250.

**Cost.** Eight bytes an address in each heartbeat, up to a datagram of 1,232 bytes.

**What remains.** Beside many hundreds of used addresses of one backend, false positives return. With 16 services and 32 thresholds there is room for only about ten words. `access = "inside"` closes such an address to outside clients.

**Tests.** `unused_address_can_be_removed_beside_many_used_ones`, `heartbeat_with_full_lists_fits_the_smallest_path_mtu` and `known_issue_unused_address_can_be_removed_beside_a_thousand_used_ones`.

## Status

Open after a failed attempt. It salted the filter with one of eight values in turn, and a gateway combined the filters that had the same hash of the address set. Beside 1,000 constant addresses, the simulator then refused 0 of 200 single removals instead of 2.
But when one further address got a flow each second, no filters could be combined, and each new salt brought new false positives. Gateways then undid 48 of the 200 accepted removals within 30 s, against 0 of 197 without the salt, which is worse than a refusal.

**Fixed** by [the cluster configuration](../cluster-configuration.md), which replaces this mechanism.
