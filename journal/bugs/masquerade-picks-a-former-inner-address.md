# Masquerade picked a former inner address

**Found by** following a lead of an independent model tester. After a restart with another inner address, a masqueraded container's new IPv4 connections were refused. After a rollback its IPv6 ones were.

**Cause.** The former addresses [stay on the device](routes-kept-former-inner-address.md) for the flows that use them. Masquerade ignores a route's source, and takes the oldest IPv4 or the newest IPv6 address. The agent refused a SYN from any but a current one.

**Fix, for outside agents.** They open flows from every address of the device. Their inner address means nothing to a gateway.

**Open for inside agents,** whose credential must list the address. Linux cannot add an IPv4 address ahead of another. Deleting the former one and adding it again was tried: new connections worked,
but Linux deleted that address's masquerade entries, and the container's open flow timed out. Doing so only after the last such flow has ended is untried, and would not help a host with a long-lived one.
A rule with `snat to` the current address does not depend on the order.

**Tests.** `container_connects_after_a_restart_with_another_inner_address`, and `known_issue_container_connects_after_a_restart_with_a_credential_for_another_address`.
