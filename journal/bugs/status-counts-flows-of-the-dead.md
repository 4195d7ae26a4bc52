# `status` counted the flows of a dead backend

**Found by** an independent model tester: 150 s after a backend's kill, with every client closed, the totals were still 30.

**Cause.** They summed the last heartbeat of every directory entry.

**Fix.** They sum endpoints in lease, as `limits.connections` does. An endpoint's own row keeps its last figure, which a key's retirement needs.

**Cost.** A paused backend's flows leave the totals until it resumes.

**Test:** `flows_of_a_dead_backend_leave_the_totals`.
