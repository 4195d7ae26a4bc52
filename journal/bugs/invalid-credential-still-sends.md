# A revoked group's host could still send

**Found by** an independent model tester. A host of a revoked group that dropped the gateways' answers kept writing to a plain server from the cluster's public address.
The same was suspected of an endpoint whose cluster secret was retired, and the new tests showed both, also toward a device with a cached session.

**Root cause.** A sender needs a directory entry but no lease, so that a late heartbeat stalls nothing. Revoking an identifier removes its entry. Revoking a group or retiring a secret only ended the lease.

**Fix.** All three checks of a sender (signed datagrams, session packets and plain packets) use `Snapshot::find_sender`. For an entry without a lease, it checks the revocations and the secret.
It stores no flag, so a secret that returns makes its endpoints valid again. The XDP program already required a lease.

**Cost.** One comparison for a sender in lease.

Tests: the module `invalid_credentials`.
