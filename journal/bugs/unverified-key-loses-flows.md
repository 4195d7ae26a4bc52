# A gateway with an old key file opened flows that were then lost

**Found by** two independent model testers, on real processes.

| the gateway returned | result | root cause |
|---|---|---|
| between two peers' reloads of `key retire` | It sealed with the retired key, and 15 to 24 of 60 flows were reset. | One peer that had retired the key and one that had not were a tie. A reload checked only past heartbeats and the gateway's own key. |
| first, after an outage of every host | 20 of 20 flows were lost. With another key under the current id, it also kept the right gateways unready. | With nobody to vote, it believed its file, taught it to the endpoints, and became the only witness. |

**Fix.** One witness that has retired a gateway's sealing key moves that gateway to the witness's key, if all have it. A reload is refused while a peer has sealed with a dropped key within the last lease.

A gateway with configured peers is *unverified* until a peer has its sealing key or an endpoint remembers it. It then seals with the fallback key, which every gateway of the cluster can open, and is no witness.
It announces key 0 to endpoints. Otherwise they would echo its own key to it as a confirmation, and would ask for resealing without end.

**Failed attempt.** At first any reload of changed keys ended that state, so that a gateway whose peers are gone for good can rotate. In seed 32242289 a wrong gateway thereby vouched for itself beside a right peer that was still starting,
and resealed every flow under its key. A reload now counts only if the gateway hears no peer, [and has finished its catch-up](early-reload-confirms-a-wrong-key.md).

**Limits.** A gateway without `peers` is a cluster of one, and believes its file. So do two gateways with the same old file that start before any other, [unless the endpoints know better](stale-gateways-outvote-a-retirement.md). Their flows are [resealed](retired-key-flows-are-not-resealed.md) once they learn that the key is retired.

The simulator gave a gateway a wrong file only while a ready peer could answer. That now applies only to another cluster's file: without it, an outside server in seed 311012419 joined that cluster, whose gateway was its first ready seed.

Tests: `gateway_that_returns_between_the_reloads_of_a_retirement_seals_with_the_new_key`, `reload_keeps_a_key_with_which_a_peer_has_just_sealed` and `flows_of_a_gateway_that_starts_first_with_a_wrong_key_outlive_it`.
