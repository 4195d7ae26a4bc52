# Connections of a deleted pod, a removed rule or a dead node got no reset

**Found by** an independent model tester, as four bugs.

| case | how it showed | cause | fix |
|---|---|---|---|
| A pod is deleted before it has sent its FIN. | 6 of 6 servers saw no end in 200 s. | The agent only deleted the tracking entries, which the TUN agent takes for no evidence. | It reports the deleted entries' tuples, also those from before the TUN agent has started. A flow whose final segment is being resent still completes. |
| An upgrade removes a rule. | Neither end was reset in 130 s. | The new table was installed first, so the pods' answers, which have the sequence numbers, missed the device. The controller had also deleted the rule's credential. | The flows are reset under the former table, and the routes go last. The Secret now has the credentials of all 32 groups. Deleting one had never revoked it. |
| A gateway's node dies, and is tainted 15 s later. | 8 to 10 of 10 clients got no reset in 20 s. | The controller looked only at the members, which a dead gateway leaves within seconds. | It also evicts lost gateways: on the host of an absent agent, or, if the chart runs the gateways, at any address of `nodeSubnet` without a node in service. |
| `cleanup` runs after an eviction. | Two rules and two blackhole routes stayed. | It skipped a group without a state file, which an evicted agent deletes. | It removes the routes of every group. |

**A wrong guess.** The first test of a pod that was deleted while its agent was down timed out, and I suspected the report. A capture showed the RST and the probe with the handshake's numbers, and the server's answers. Only a gateway can send the exact RST for a restored flow, and one that is younger than `holder_timeout` waits. The test now sets that to 5 s, as the TUN agent's own test of this case does.

**What remains.** If the agent is killed between the deletion of the entries and the report, those flows stay open. The inbound connections of a pod that is deleted without a FIN are not reported.

**Tests.** `connections_end_with_their_pod_and_with_their_rule`, and `check_eviction_and_cleanup` in the cluster test, which now waits until the second gateway is lost, and deletes a state file.
