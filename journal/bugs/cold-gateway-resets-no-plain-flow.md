# A lost plain flow gets no RST from a cold gateway

**Found by** an independent model tester, on real processes. A backend proxy and the only gateway restarted, and a plain client that sent on its lost flow had no reset 10 s later. It gets one after `holder_timeout`.

**Root cause.** A gateway that has just started, with no warm peer, cannot know that it has heard every endpoint.

**Not fixed.** These two executions give the gateway the same inputs. In the first, the flow's backend has restarted. In the second, that restarted backend never had the flow, and its holder is paused and unknown to the new gateway.
An RST is right in the first, and breaks a live flow in the second, which `paused_backend_keeps_its_flows_and_a_restarted_one_has_them_reset` forbids. A plain segment names no holder, the restarted proxy has no disk, and neither has the gateway.
Other endpoints do not know of each other, so they cannot supply the list.

Test: `known_issue_cold_gateway_resets_the_flow_of_a_restarted_backend`.
