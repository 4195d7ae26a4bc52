# A restart with `anycast` added or removed lost a device's flows

**Found by** an independent model tester. Behind a NAT, requests still arrived, but nothing returned once the old mappings had expired: 10 of 10 flows were reset.

**Cause.** The record's ANYCAST flag chooses the address from which gateways answer, and was fixed at the handshake.

**Fix.** A gateway, and its XDP program, treat another flag like another address, and the migration stores the new one.
The first design let the device force a migration by raising its counter. A restarted device does not know its current counter, so it cannot be sure to exceed it.

**Cost.** One comparison for each forwarded segment.

**Test.** `device_that_restarts_with_another_anycast_setting_is_answered_from_the_address_it_uses`.
