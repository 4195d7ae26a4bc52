# Cut links to unrelated hosts blocked all new UDP flows

**Found by** an independent model tester, as a regression of [the fix of relayed flows](relayed-udp-flow-reopens-at-another-backend.md). Each of two gateways could not reach one inside host, and neither host was a backend. From `holder_timeout` on, 0 of 30 new flows opened, and 14 to 26 of 30 with a third gateway. Version 0.4.0 opened all.

**Cause.** That fix lets no relayed packet open a flow after a lasting disagreement with a peer about the service. But `ServiceDigests` had only TCP services, so a UDP service's agreement was that on all endpoints.

**Fix.** `ServiceDigests` also has the UDP services with affinity. Their bound of recent draws covers no time, since workers record none. Version 0.4.0 reads these entries as it does the others.

| option, not built | why not |
|---|---|
| Give UDP services records of recent draws, from which the reports are made | The empty bounds would count as evidence that backends have accepted no flow |
| Block only for a backend whose offer a peer reports | A peer of version 0.4.0 reports none, and a report may be lost or truncated, so flows would move again |

**Cost.** One more entry for each such service, in a frame that is sent only while a peer disagrees or heartbeats are rare.

**Wildcard credentials.** While any endpoint has one, each service's digest covers all endpoints, so the bug remained. A report of partially reachable offers now ends with their number if it omits nothing, so that the receiver also notices a lost page.
If a peer's complete report names endpoints that this gateway lacks, and none of them offers the service, that peer's disagreement is not lasting and those endpoints are not disputed. The first gateway still relays a new flow, and the second opens it.
Digests of offers instead of credentials were not built: they would change with every listener, and TCP's resets rely on the credentials. `flows_open_while_each_gateway_lacks_a_host_with_a_wildcard_credential` was an expected failure.

By the code, new flows still wait beside a peer of version 0.4.0, which sends no such report, or if a report omits endpoints, which takes over 256 partially reachable ones or 1,024 offers.
`known_issue_flows_open_beside_over_256_partially_reachable_hosts_with_wildcard_credentials` shows that. A report in more pages would cost each peer more datagrams in every period, and was not built.

**Test.** `flows_open_while_each_gateway_lacks_a_host_of_another_service` failed before. The tester's script now opens all 600 flows, with two gateways, and with three and XDP.
