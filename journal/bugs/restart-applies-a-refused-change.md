# A restart applied a change that a reload refuses

**Found by** an independent model tester, for a service's name, and by reading for the rest. A gateway restarted with another `name` for a service address stalled its plain flows. So did narrower
`destinations`, and other `ports` once the last gateway had restarted. Another `via`, or a route that takes over an egress rule's destination, let two live flows share a public tuple.

**Root cause.** The checks compare old and new settings, and a starting process has no old ones.

**Fix.** Its peers have them. Gateways announce a digest of their service names, pool, routes and egress rules. A starting one whose own differs fetches a peer's, and runs the checks of a reload before it is ready.
Where they refuse, it keeps the peer's name, rule or routes, and so passes them on through a rolling restart. It logs that, reports `settings_not_applied`, and applies the rest of its file.

| design | why not |
|---|---|
| Relay while a peer differs, as for conflicting egress rules | The flows break when the last former gateway restarts. |
| Stay *starting* | Static routes still send flows there, and a rollout that does not wait ends with no former gateway. |
| Always believe the oldest gateway | One that has missed a reload would revert every restarted gateway. A peer with this gateway's own digest therefore wins, once its own check is over. |
| A file of the last settings | A new or reimaged host has none, and a stale one would revert a change that the cluster has long made. |

The first version also followed a peer's later reload, and so gave the ports of its own flows to another host. Now only a peer's first digest counts.

**Cost.** 27 bytes in each status between gateways (39 over IPv6). A rolling restart no longer forces such a change; the steps that the reload's message names do.

**Without a running peer.** After a restart of all gateways at once, or at a gateway without `peers`, only the endpoints have outlived the change. A backend must not choose its own addresses, so gateways give each endpoint a signed backup
of the part of the plan that concerns it. A starting gateway with another digest asks for it with its first challenge, so the answer precedes the heartbeat that registers. Only what that endpoint's flows use is kept, so a lone gateway without such flows
still applies its file. A final peer outranks the backups. This costs 24 bytes in each heartbeat, up to 908 bytes in each endpoint, and one datagram from each gateway to each endpoint after a change; it was not benchmarked.
The first version asked at every differing digest, and so a young gateway followed a peer's later reload again. `gateway_that_restarts_with_another_egress_rule_relays_its_flows` showed it. Only an endpoint's first digest counts now.

A [long route table](long-route-table-loses-its-via.md) and a [host that registers late](new-flow-precedes-the-former-flows-host.md) needed more.

Tests: the module `changed_restart`, and `rolling_restart_with_changes_that_a_reload_refuses_keeps_the_flows_and_is_reported`.
