# `flow-log` missed a device's return to a former address

**Found by** an independent model tester: a device moved, the gateways were rolled back to the release, and it moved back. For 10 of 10 flows the answer was `held` by the address that it had left.

**Cause.** Once a flow had one record of a migration, any other record with a former address counted as a stale cache entry. The release logs no migration, and its records looked like the new ones.

**Fix.** Every record has the field `migrated`. Only one with `false` can count as stale.

**Cost.** 17 bytes for each line of about 300.

**Test:** `device_is_named_by_its_address_at_the_time`.
