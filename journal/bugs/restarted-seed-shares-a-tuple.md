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

## Without a disk

A gateway without its disk, whose `peers` names nobody across the partition, has the same inputs as the replaced gateway of a cluster of one. That looked like the end, but only one of the two sides has to wait.

| option | result |
|---|---|
| Endpoints report the gateways that they miss | Not built. They forget a silent gateway after ten heartbeat periods, and at a restart. |
| Every gateway waits for each unheard entry of its `peers`, drained or not | Not built. Every scale-in of a full mesh would need an eviction or an edit of all files. |
| A gateway waits for a drained entry of its `peers` whose own `peers` omitted it (chosen) | The sides have met through some entry of `peers`. If the restarted gateway has that entry, it waits. Otherwise the gateway that has it waits. |

A summary says whether its sender's `peers` omits the receiver. The wait ends when the seed returns, is evicted or leaves `peers`.

**Cost.** One byte in such a summary. While a seed is down, even after a drain, new egress ports and routes open no flow.

**What remains.** The wait is in memory. A waiting gateway that restarts keeps it only if no running peer claims to know all members, and a peer that does not list the seed does claim that.
Nobody waits either if the entry through which the sides met has been removed since, or belonged to a gateway that has left.

Tests: `restarted_gateway_waits_for_its_saved_members_until_their_eviction`, `only_one_side_accepts_a_reservation_after_a_seed_has_lost_its_disk_behind_a_partition`, `wait_for_a_drained_seed_ends_with_its_return_its_eviction_or_its_removal_from_peers`, `known_issue_only_one_side_accepts_a_reservation_if_neither_lists_the_other` and `known_issue_wait_for_a_drained_seed_outlasts_a_restart_beside_a_peer_that_omits_it`.
