# A group in `drained_endpoints` still got connections

**Found by** an independent model tester: its host got 19 to 24 of 40.

**Cause.** Pools compared only each host's own identifier, while `revoked_endpoints` also takes a group's.

**Fix.** A pool's member keeps its group, and `status` uses the same check.

**Test:** `drained_group_gets_no_new_flows`.
