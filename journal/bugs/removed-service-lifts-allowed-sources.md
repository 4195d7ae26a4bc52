# Removing a service lifted its `allowed_sources`

**Found by** an independent model tester. After a reload had removed a service, 10 of 10 of its flows migrated to an address that it had never allowed.

**Cause.** A migration that found no service checked nothing.

**Fix.** A record says whether its service had `allowed_sources` at the handshake. If that service is gone, such a flow may change only its port.
Refusing every new IP address would break the flows of a removed public service, and former prefixes in memory would be lost at a restart.

**Cost.** One more lookup of the service for each SYN. Such a flow also cannot move to another address that was allowed. A flow that opened before the restriction, or under an older version, has no flag.

**Test.** `flow_of_a_removed_service_migrates_to_another_ip_address_only_if_any_was_allowed`.
