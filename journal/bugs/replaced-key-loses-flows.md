# Correcting a key file lost the flows that were sealed with the wrong one

**Found by** the simulator, in seeds 210082543 and 220038353. A gateway that heard no peer rotated to another key 3 than the cluster, and resealed every backup. It then got the right file, and the flows timed out.

**Root cause.** The reload dropped the only copy of that key. It is allowed to, since a gateway in conflict must accept the right file.

**Fix.** The gateway keeps up to eight keys that reloads have replaced under the same id, in memory and only for opening, until that id is retired. When a holder answers with such a backup, it gets a `Repair` under the current key.
Keys of another cluster are not kept.

**What remains.** Endpoints see only a key's id, so nothing reseals an idle or cached flow before the next rotation. Other gateways cannot recover it, and it is lost if this one stops first. A rotation right after the correction reseals all of them.
Backups carry two check bytes of their key, by which endpoints could find such flows; that was not tried. Correcting the file by a restart loses the key as before.

Tests: `flow_outlives_a_key_that_is_replaced_under_its_id`, the regression seeds, and `known_issue_idle_flow_outlives_a_key_that_is_replaced_under_its_id`.
