# Retired entries filled the size limit, and blocked a resolution

**Found by** an independent model tester. A service with 32,000 ports was moved on both sides of a partition. `apply --resolve` with a revocation was refused for 5.7 MB against the limit of 4 MiB, although the entries in force took 0.3 MB. With a configured peer down, that lasted for a day. Without a conflict, the service could not be removed after one move.

**Cause.** An update may use half of a copy's 8 MiB, so that a fork fits. But the update that ends a fork was held to that half too. Dormant entries also counted, which no command lists or removes.

**Fix.** An update whose entries are those of a head, apart from revocations, may use the whole limit. An update that is too large drops the dormant entries, and is refused only if it still is.

**Cost.** Dormant entries serve hosts that no gateway knows, so such a host then loses its flows on them. The alternative was to refuse the operator's change for a day.

Test: `largest_conflict_is_resolved_with_a_revocation_and_dormant_entries_make_room`.
