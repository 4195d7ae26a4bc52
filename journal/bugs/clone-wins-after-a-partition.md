# A clone fenced the original that had kept running

**Found by** an independent model tester, on real processes. A TUN agent started from a copied state file, in a zone that was partitioned for 15 s and whose gateway had restarted. After the partition the original exited with 3,
and its 6 flows were reset. Meanwhile 4 or 5 public tuples had two live flows.

**Root cause.** A copy raises its counter once every listed gateway has accepted it for a lease, and the cold gateway listed only itself. The higher counter then won everywhere.

**Fix.** A gateway that has had the original in lease without a gap, since before the copy moved, knows that the copy has replaced nothing. It fences the copy, and tells the original to raise its counter above the copy's.
Other gateways still compare only counters, so all pick the same process. The original is by then fenced by the copy's gateways, which normally forbids a raise, so the answer has a new flag, `is_original`.

| option | why not |
|---|---|
| Count seeds and saved gateways in a takeover | One dead seed would let a stale original fence its restored copy for ever. |
| The process reports for how long it has been in lease | A suspended VM believes that it has had no gap. |

**Cost.** The copy's gateways may deny the original's flows between the partition's end and the raise. An original of an earlier release loses as before.

**Not fixed: the shared tuple.** These two executions give the copy and its gateway the same inputs. In the first, the original runs behind a partition. In the second, the original's zone is destroyed, and the copy is its restored snapshot.
The copy must accept flows in the second, and cannot know the original's tuples in the first. Only a quorum would separate them, and the last gateway must work alone.
Three ways around that were considered. Ports reserved for copies shrink every original's pool, and two copies collide again. A copy that accepts nothing while a gateway is missing makes every restored or renumbered
backend useless after a gateway's death. The original's tuples cannot be in the snapshot, since it opens flows afterwards.
The second way was then built: a process that had moved rejected SYNs while fewer gateways answered than it had once heard. The clone opened no flow, but a backend that had merely changed its address refused its clients too,
in `gateway_that_cannot_reach_a_moved_endpoint_relays_its_segments`. It was not kept. Ports that belong to one gateway would not help either: the original may hold every tuple of the pool, opened through
the copy's gateway before that restarted, and then any flow that the copy accepts collides. In the test, twelve flows have eight ports. Gateways' clocks show the copy that it was suspended, but equally so in both executions.

For that reason the simulator still lets a gateway hear a clone only after its original.

Tests: `original_that_kept_its_lease_wins_against_a_clone_that_took_over_behind_a_partition`, and `clone_behind_a_partition_shares_tuples_but_no_bytes_with_its_original`.
