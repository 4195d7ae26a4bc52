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

**Open.** With no running peer of this release, nothing has the former settings: a lone gateway, or all at once. Endpoints know their flows, but a gateway cannot let a backend say which address it may use.
A gateway without `peers` is ready at once, and serves by its own file until a peer contacts it.

Tests: the module `changed_restart`, in which `known_issue_gateways_that_all_restart_at_once_with_another_service_name_keep_plain_flows` is expected to fail, and
`rolling_restart_with_changes_that_a_reload_refuses_keeps_the_flows_and_is_reported`.
`known_issue_gateway_without_peers_and_with_another_service_name_keeps_plain_flows` is expected to fail too. No fix was tried: until the first contact, such a gateway cannot tell itself from a lone one.
