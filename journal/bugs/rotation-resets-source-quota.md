# A rotation of the cluster secret reset each source's quota

**Found by** an independent model tester. With `connections_per_source = 10`, one source held 30 connections after two rotations.

**Root cause.** Acceptors count a source by a keyed hash, whose key derived from the cluster secret.

**Fix.** It derives from `hash_secret`, which outlasts rotations and equals the first cluster secret.

**Cost.** A cluster that has rotated its secret resets the quotas once more, at the upgrade. The thief of the first secret can compute which sources share a rate bucket.

Test: `source_keeps_its_quota_in_a_rotation_of_the_cluster_secret`.
