# Correcting a key file lost the flows that were sealed with the wrong one

**Found by** the simulator, in seeds 210082543 and 220038353. A gateway that heard no peer rotated to another key 3 than the cluster, and resealed every backup. It then got the right file, and the flows timed out.

**Root cause.** The reload dropped the only copy of that key. It is allowed to, since a gateway in conflict must accept the right file.

**Fix.** The gateway keeps up to eight keys that reloads have replaced under the same id, in memory and only for opening, until that id is retired. When a holder answers with such a backup, it gets a `Repair` under the current key.
Keys of another cluster are not kept. Nor is one above the file's sealing key: it has sealed nothing at this gateway, and may have been replaced because it leaked.

That left idle and cached flows under the replaced key, since endpoints count backups by key id. The gateway now sends `ResealRequest`, with the key's two check bytes, beside each answer to a heartbeat that reports that id.
Endpoints count their backups by id and check, and send it the matching ones in an ordinary reseal pass. The counts make a lost frame cost one heartbeat period.

**Cost.** One more datagram per heartbeat and replaced key, until the id is retired or the gateway restarts. Endpoints of earlier releases count it as malformed, and need a rotation instead. So does 1 pair of keys in 65,536, whose checks are equal.

**What remains.** A gateway that stops before the reload takes the only copy of the key with it. If it has met no peer, it could not know that its file was wrong.
If it has, it could move its backups to the fallback key, as one with a retired key does; that was not tried.

Tests: `flow_outlives_a_key_that_is_replaced_under_its_id`, `idle_flow_outlives_a_key_that_is_replaced_under_its_id`, `replaced_key_is_kept_only_if_it_was_activated`, the regression seeds,
and `known_issue_flow_outlives_a_key_that_a_restart_replaces_under_its_id`.
