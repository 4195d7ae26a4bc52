# A restricted service broke established flows at their next migration

**Found by** three independent model testers. After a reload to `access = "inside"` or to narrower `allowed_sources`, a device's flows hung at the next failover or new NAT mapping, although its IP address never changed.

**Cause.** A migration ran the admission check of a new connection.

**Fix.** A migration ignores `access`, and checks `allowed_sources` only for a new IP address.
The obvious comparison, with the backup in the device's proof, is wrong: a device keeps the backup of its handshake, so one that had moved before the reload would be refused at its current address and admitted at its first.
So a gateway sends a proof from an excluded address to the holder, as it does one whose backup it cannot open, and compares with the holder's copy.

**Cost.** Such a migration takes one more round trip between gateway and backend.

**Tests.** The simulator's module `migration::access`.
