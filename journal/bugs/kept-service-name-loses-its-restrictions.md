# A kept service name lost its restrictions

**Found by** an independent model tester, on real processes. A rolling restart gave the address of a restricted service with a plain flow to an open one. Clients outside `allowed_sources` then reached the restricted service's backends.

**Cause.** The [start check](restart-applies-a-refused-change.md) kept the former name, with the new entry's `access` and `allowed_sources`.

**Fix.** The plan says whether an address was public and whether it was restricted. A kept name stays inside if it was, and takes no new client if it was restricted.

**Cost.** The plan has no list of sources, so the formerly allowed clients are refused too, until a reload.

**Test.** `kept_service_name_keeps_its_restrictions`.
