# A gateway without its peers reset the plain flows of a new backend

**Found by** an independent model tester, on real processes. A gateway lost its two peers for 20 s and kept its backend. A new backend registered only with the peers, the router rehashed, and 7 to 10 of 100 flows were reset.

**Root cause.** A peer that vanished in agreement was taken for dead after three periods, so the gateway's list of endpoints counted as complete.

**Fix.** Each heartbeat says how many gateways have answered the endpoint's latest one. While that exceeds the gateways that this one hears, its evidence for a reset is pending. After three periods of that it is cold again,
because the unheard gateway may die without ever reporting its endpoints. Sending no reset after any loss of all peers would delay the resets of a real last gateway by `holder_timeout`.

**What remains.** These two executions give the gateway the same inputs. In the first, a partition hides its peers from it and its endpoints, a backend starts on the other side, and a segment of one of that backend's flows arrives.
In the second, the peers have died, and the segment is of an older flow that its backend has dropped. An RST breaks a live flow in the first, and is promised within 5 s in the second.

| attempt at a refutation | why it fails |
|---|---|
| No RST after the loss of all peers | The flow survives, but the last gateway then never resets one. 51 of 1,000 plain seeds failed, as did `successor_at_the_same_address_sees_no_byte_and_the_peer_is_reset` and the test of a flow that its server has dropped. |
| No RST for `holder_timeout` after the loss of all peers | The flow outlasts a partition of that length, but no longer one. The same two tests failed, as did 6 of 1,000 plain seeds, whose lost flows got no reset in time. |
| Reset only where a known backend has lost flows | A live backend can drop a flow too, and a real cluster always has such a history. |
| Wait for `holder_timeout` only for inbound flows, and only if no backend of the service has ended | The flow survives, and the plain seeds of the test suite pass. `flow_that_its_server_has_dropped_is_reset_and_keeps_its_port_until_then` still fails: it is the second execution. A record of dropped flows at the backend would separate it, but the exception for ended backends resets live flows in any busy cluster. |
| Read the flow's age from its segment | A peer need not use timestamps, and its sequence numbers are arbitrary. |

Routers can tell the executions apart. A gateway that has also lost half of its endpoints is the [last resort](gateways-without-endpoints-withdraw-for-good.md), and then gets no such segment.

Test: `gateway_without_its_peers_resets_no_plain_flow_of_a_backend_that_only_they_know`.
`known_issue_gateway_whose_endpoints_have_lost_its_peers_too_resets_no_plain_flow` shows what remains.

The rest has since been closed by [counting absence only in a settled cluster](../settled-cluster.md).
