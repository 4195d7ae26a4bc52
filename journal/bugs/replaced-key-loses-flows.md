# Correcting a key file lost the flows that were sealed with the wrong one

**Found by** the simulator, in seeds 210082543 and 220038353. A gateway that heard no peer rotated to another key 3 than the cluster, and resealed every backup. It then got the right file, and the flows timed out.

**Root cause.** The reload dropped the only copy of that key. It is allowed to, since a gateway in conflict must accept the right file.

**Fix.** The gateway keeps up to eight keys that reloads have replaced under the same id, in memory and only for opening, until that id is retired. When a holder answers with such a backup, it gets a `Repair` under the current key.
Keys of another cluster are not kept. Nor is one above the file's sealing key: it has sealed nothing at this gateway, and may have been replaced because it leaked.

That left idle and cached flows under the replaced key, since endpoints count backups by key id. The gateway now sends `ResealRequest`, with the key's two check bytes, beside each answer to a heartbeat that reports that id.
Endpoints count their backups by id and check, and send it the matching ones in an ordinary reseal pass. The counts make a lost frame cost one heartbeat period.

**Cost.** One more datagram per heartbeat and replaced key, until the id is retired or the gateway restarts. Endpoints of earlier releases count it as malformed, and need a rotation instead. So does 1 pair of keys in 65,536, whose checks are equal.

**A correction by restart** still lost 20 of 20 idle flows on real processes. A gateway whose key differs from the cluster's now asks for that key's backups as soon as it knows, and reseals them under the fallback key.

**With a standby secret** it at first did not, since the cluster may have retired the secret from which its fallback key derives. It now uses the fallback key of the secret that issued the holder's credential,
which the cluster has as long as it serves that holder. Backups under a retired key move in the same way. New flows still do not open there.
An unverified gateway had the same fault for its new flows, which were reset once the other gateways returned. So every fallback key is now chosen that way.

**A missing key hid a different one.** If the cluster had also rotated to a newer key, the gateway reported only that, and asked for no backup. The different key now takes precedence.

**What remains.** A gateway that stops before it has met a peer takes the only copy of the key with it. Until then it had the inputs of a last gateway with the right file.
[Sealing with the fallback key until then](retired-key-flows-are-not-resealed.md) was tried. It helps only if the gateway started with the wrong key, and not after a rotation as in these seeds.

Tests: `flow_outlives_a_key_that_is_replaced_under_its_id`, `idle_flow_outlives_a_key_that_is_replaced_under_its_id`, `idle_flow_outlives_a_wrong_key_whose_gateway_has_met_a_peer`, `..._has_a_standby_secret`, `..._lacks_a_newer_key`,
`flow_outlives_a_retired_key_whose_gateway_has_a_retired_secret`, `replaced_key_is_kept_only_if_it_was_activated`, the regression seeds,
and `known_issue_flow_outlives_a_wrong_key_whose_gateway_stops_before_it_meets_a_peer`.

The rest has since been closed by [deriving the sealing key from the cluster secret](../derived-sealing-key.md).
