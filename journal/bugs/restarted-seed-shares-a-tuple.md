# A gateway that restarted behind a partition shared public tuples

**Found by** an independent model tester, who checked a new limit. Gateway 1 had no `peers`, and gateway 2 had joined through it. Gateway 1 drained, and started again behind a partition.
Each side applied a rule with the same ports for its own host. Both commands exited with 0, and the hosts shared 8 of their 12 tuples each. With gateway 2 in its `peers`, gateway 1 waited.

**Cause.** Gateway 2 does not wait for a drained peer, and gateway 1 took its empty `peers` for the whole cluster. The manual called this a limit that needs a restart of every gateway. One was enough, and its disk could have known better.

**Fix.** `last-run.bin` has the members that have neither drained nor been evicted, and is saved whenever they change. A restarted gateway waits for them as for its configured peers, until each is heard or evicted, or a peer knows the whole cluster.
They delay only new reservations. The discovery does not use them, so a power loss still needs no operator.

| option | why not |
|---|---|
| Use the record of the drain | It is cleared when the discovery ends, so a second restart forgets the peer. A crash has none. |
| Wait for drained peers | Every scale-in would need an eviction. |

**Cost.** One small write at each change of the members. A gateway that does not return after a restart of all must be evicted before the next new reservation, even if no `peers` names it. The same holds for the former addresses after a backup is restored on new ones.

**What remains.** A gateway without its disk, whose `peers` names nobody across the partition, has the same inputs as the replaced gateway of a cluster of one. That one has nobody to wait for or to evict.

Tests: `restarted_gateway_waits_for_its_saved_members_until_their_eviction`, and `known_issue_gateway_without_disk_or_peers_accepts_no_reservation_behind_a_partition`.
