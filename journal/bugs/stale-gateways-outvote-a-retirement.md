# Two gateways with a retired key outvoted the current one

**Found by** an independent model tester, on real processes.

Two of three gateways missed a whole rotation of the sealing key, because they were down or cut off together. They returned, stayed `ready` and sealed new flows with the retired key.
When they were killed, the third reset 17 to 24 of 30 flows. A reload with the current file was refused, since the retired key was in use.
With no current gateway running, two that had missed an activation were `ready` too, and `pumice status` named no problem while 30 of 30 flows stalled.

**Cause.** The two confirmed each other. One stale witness cancelled one current witness, and a gateway with any confirmed peer ignored the endpoints.
Being ready, the two then replaced the endpoints' key summaries, so a current gateway that started later stayed unverified and was no witness.

**Fix.** Most endpoints in lease now overrule the peers, if they show that the gateway's sealing key is retired or, during its probation, that it lacks the cluster's.
The check runs before the first heartbeat is answered, so the summaries survive. Endpoints and the wire are unchanged. Three rules keep one wrong gateway or endpoint from withdrawing a cluster:

| an endpoint votes for the gateway if | because |
|---|---|
| it has not shown the conflict throughout its current lease | It may have learned a wrong gateway's keys since. |
| it has a backup under the key that it calls retired | A rotation retires no such key. |
| it remembers no keys | Otherwise one that was not restarted would block the return to an older file. |

The reproductions (partition, restart, simultaneous start, repair by reload, and three without a running current gateway at first) each passed 3 of 3 runs.

**Cost.** A return of all gateways to an older file now needs a restart of the inside endpoints in a cluster of several, as it did in a cluster of one.
Two gateways that lack the active key open no flow for up to 120 s, as a single one did. Each key check makes one more pass over the endpoints.

**What remains.** At least half of the endpoints may have missed the rotation or forgotten it: they were cut off with the stale gateways, restarted, or never lost their leases there.
The stale majority then keeps its key. `--gateway-count` prevents such a rotation.

**Failed attempt.** Any one peer that had retired the sealing key caused the conflict, confirmed or not.
One gateway with an unrelated newer key then made both gateways of a healthy cluster unready, in `gateway_with_an_unrelated_newer_key_does_not_withdraw_the_cluster`.
The remaining case still lost its flow.

Tests: `two_gateways_that_missed_a_rotation_do_not_outvote_the_endpoints`, `two_gateways_with_an_old_key_file_are_unready_without_a_current_peer`,
`cluster_returns_to_an_older_key_file_once_most_endpoints_have_restarted`, and `known_issue_flows_outlive_a_majority_of_gateways_and_endpoints_with_a_retired_key`.

## Status

Fixed where most endpoints remember the rotation. Otherwise the gateways see a newcomer with a higher key that no endpoint knows, as they do when that one has the wrong file.
Believing the newcomer was coded: it withdrew a healthy cluster, and did not save the flow.

The rest has since been closed by [deriving the sealing key from the cluster secret](../derived-sealing-key.md).
