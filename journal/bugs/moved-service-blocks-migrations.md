# A moved service blocked the migrations of its flows

**Found by** an independent model tester. A reload moved a service with `allowed_sources` to another port. A device then changed its IP address within those prefixes, and its flows hung.

**Cause.** A record names the service's address and not the service, so [the check](removed-service-lifts-allowed-sources.md) took the service for removed, and refused every new IP address.

**Fix.** The holder's credential names the possible services. The flow migrates if each of them still has an address, some address has `allowed_sources`, and none excludes the device.

**Cost.** With several services in one credential, the strictest decides. The flows of a service that has no address at all still keep to their IP addresses.

Test: `flow_of_a_moved_service_migrates_within_its_allowed_sources`.
