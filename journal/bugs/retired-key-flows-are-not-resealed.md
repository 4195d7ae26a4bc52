# Flows under a retired key were lost with the only gateway that had it

**Found** during the [fix of unverified keys](unverified-key-loses-flows.md), in a scripted cluster. A gateway without `peers` started first with a retired key and opened a flow. Two current gateways joined, and 10 s later it stopped. The flow was lost.

**Root cause.** The gateway had learned that its key was retired, and could still open the backup. But endpoints asked only ready gateways to reseal, and accepted no lower key.

**Fix.** An endpoint sends the backups under a retired key to a starting gateway that announces that key. The gateway answers under the fallback key, which the endpoint accepts in place of a retired one. A ready gateway then reseals as usual.
It needs the new release on that gateway and on the inside endpoints.

**Failed attempt.** Treating a gateway without `peers` as unverified covers every order of events, but a cluster of one then never uses its sealing key until a reload, nor tells endpoints of it. Four tests failed,
among them `gateway_with_another_key_under_the_current_id_resets_and_seals_nothing`: such a gateway is no witness against a wrong one that joins it.

**What remains.** If the gateway stops before it meets another, it has had the inputs of a cluster of one with a current file. A flow outlives it only if the cluster of one does not seal with its file's key either. Setting `peers` avoids the problem.

**Second attempt.** Such a gateway stayed a witness, but sealed with the fallback key until a peer or an endpoint had its key, or an operator reloaded changed keys. The known issue's test then passed, and so did
that of [a wrong key](replaced-key-loses-flows.md). Five others failed, and it was not kept:

| test | what changed |
|---|---|
| `endpoints_that_learned_a_wrong_key_do_not_keep_the_cluster_unready` | Endpoints learn no key from a lone gateway, so it no longer notices a restart with another key file. |
| `cold_gateway_recovers_each_kind_of_flow_from_its_backup`, `each_row_has_its_result`, `sender_is_the_holder_toward_the_outside` | They expect a lone gateway's backups under its file's key, as the protocol specifies. |
| `readiness_is_withdrawn_only_if_peers_still_have_the_endpoints` | The gateway was still ready. The cause was not traced. |

Every single gateway would ignore its sealing key until its first rotation, to protect flows from a wrong file that is also lost. And a reload must still confirm a key, so a wrong key that arrives by reload would lose its flows as before.

Tests: `flows_of_a_gateway_without_peers_and_with_a_retired_key_outlive_it`, and `known_issue_flows_of_a_gateway_with_a_retired_key_outlive_it_before_it_meets_a_peer`.

The rest has since been closed by [deriving the sealing key from the cluster secret](../derived-sealing-key.md).
