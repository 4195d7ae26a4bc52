# Masquerade picked a former inner address

**Found by** following a lead of an independent model tester. After a restart with another inner address, a masqueraded container's new IPv4 connections were refused. After a rollback its IPv6 ones were.

**Cause.** The former addresses [stay on the device](routes-kept-former-inner-address.md) for the flows that use them. Masquerade ignores a route's source, and takes the oldest IPv4 or the newest IPv6 address. The agent refused a SYN from any but a current one.

**Fix, for outside agents.** They open flows from every address of the device. Their inner address means nothing to a gateway.

**Fix, for inside agents,** whose credential must list the address. Linux cannot add an IPv4 address ahead of another. So once no flow has a former address that precedes the current one, the agent deletes it, and adds an IPv4 one again.
It looks for such flows once a second, and only while there is such an address. After a credential with another id, they end with their resets at the start.

**Cost.** Connections within the host lose a former IPv6 address after a rollback.

**Tests.** `container_connects_after_a_restart_with_another_inner_address`, `container_connects_after_a_restart_with_a_credential_for_another_address`, `masquerade_takes_the_current_ipv6_address_after_a_rollback`
and `known_issue_container_connects_while_a_flow_has_the_former_inner_address`.

## Status

Open while a flow of the same id still has the former address. Changing the order at once was coded: new connections worked, but Linux deleted that address's masquerade entries, and the container's open flow timed out.
The live flow is kept instead. A rule with `snat to` the current address does not depend on the order.
