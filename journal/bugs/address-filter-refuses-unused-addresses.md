# An address that never had a flow cannot be removed

**Open. Found by** an independent model tester. One backend had a plain flow on each of 40 addresses of a service, and reloads removed 10 other addresses one by one. One was refused, in each of two runs. Beside 80 used addresses 8 were, and beside 2 or 20 none. The previous release refused none, but [stalled the flows of a used address](removed-service-stalls-plain-flows.md), which is worse.

**Cause.** The heartbeat's Bloom filter has 128 bits and sets four for each address. Its hash is fixed, so a false positive lasts until other addresses lose their flows.

**Not attempted.** A trailing list of address hashes would fix it. It must fit the datagram: with 16 services and 32 thresholds a heartbeat had 1,128 of the 1,232 bytes that the smallest `path_mtu` allows.

Meanwhile `access = "inside"` closes such an address to outside clients.

**Test.** `known_issue_unused_address_can_be_removed_beside_many_used_ones`.
