# A gateway ran out of memory beside a peer with the earlier plan encoding

**Found by** an independent model tester, on real processes. In a rolling upgrade from `cd7cb07` with unchanged files, the first new gateway aborted at a memory limit of 3 GB. An upgrade from version 0.3.0, which sends no plan, was not affected.

**Cause.** [Plan backups](restart-applies-a-refused-change.md) had inserted fields into the plan, under the same frame types. The byte after the pool's address was then read as a prefix length of 0, and that prefix was expanded.

**Fix.** The new fields follow the egress rules, and may be absent.

**Cost.** A gateway of `cd7cb07` that starts beside newer ones reads only the first address of each prefix of their pool.

**Tests.** `plan_without_trailing_fields_is_a_prefix_and_is_decoded` and `consecutive_plans_keep_their_trailing_fields`.
