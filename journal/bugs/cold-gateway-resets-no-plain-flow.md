# A lost plain flow gets no RST from a cold gateway

**Found by** an independent model tester, on real processes. A backend proxy and the only gateway restarted, and a plain client that sent on its lost flow had no reset 10 s later. It gets one after `holder_timeout`.

**Root cause.** A gateway that has just started, with no warm peer, cannot know that it has heard every endpoint.

**Not fixed.** These two executions give the gateway the same inputs. In the first, the flow's backend has restarted. In the second, that restarted backend never had the flow, and its holder is paused and unknown to the new gateway.
An RST is right in the first, and breaks a live flow in the second, which `paused_backend_keeps_its_flows_and_a_restarted_one_has_them_reset` forbids. A plain segment names no holder, the restarted proxy has no disk, and neither has the gateway.
Other endpoints do not know of each other, so they cannot supply the list.

| step | execution 1 | execution 2 |
|---|---|---|
| before | Backend A holds the flow. | Backend B holds the flow, and A holds none. |
| the fault | A and the gateway restart. | A and the gateway restart, and B is paused for less than `holder_timeout`. |
| the gateway's inputs | A's new heartbeats, the client's segment, A's denial | the same |
| the right answer | an RST | none until B resumes |

No field can separate them, since neither running process has any memory, and the client is not ours.

A gateway that was warm from its start was built to test this. It reset the flow in execution 1, and the live one in execution 2. A backup of the directory at each endpoint would not help, since in both executions the only reachable endpoint has restarted.

Two ways remain, and neither was built:

- **A file of the gateway's endpoints.** It separates these two, but not a third execution, in which another gateway served B while this one was down, and has died too. The file is then the same as in execution 1.
  The reset would rest on a disk being current, which no other rule does.
- **A mark of the holder in the segment.** A client echoes only sequence numbers, which advance, and a timestamp, which the backend's kernel chooses and some clients lack. A mark of a few bits would reset some live flows.

Tests: `known_issue_cold_gateway_resets_the_flow_of_a_restarted_backend` is execution 1, and `cold_gateway_resets_no_flow_of_a_paused_backend_after_another_has_restarted` is execution 2.

This is now a stated limit, and execution 1 asserts the delay: see [the settled cluster](../settled-cluster.md).
