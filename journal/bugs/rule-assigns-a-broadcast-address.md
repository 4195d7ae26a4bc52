# An egress rule could assign a subnet's broadcast address

**Found by** an independent model tester. The rule was accepted and `explain` said `forwarded`, but the hosts on that address could not connect.

**Cause.** The check of the plain prefixes looked only for the host's own addresses. The kernel's local table also has the broadcast address of each IPv4 subnet, and precedes the route to the gateway's device.

**Fix.** A start, a reload and `config apply` refuse a plain prefix with such an address. The periodic check of a running gateway does not: it would make every gateway the last resort for the sake of one address.

**Cost.** A file with such a prefix no longer starts. A gateway checks only its own subnets.

**Test.** `rule_with_the_broadcast_address_of_a_gateway_is_refused`.
