# A gateway that started late used a `via` that its peers were replacing

**Found by** an independent model tester, on real processes. All gateways restarted with another `via` and no flow. A host opened a flow of another route, and the third gateway started 6 s after the others.
It opened flows to the former `via`, and all gateways took the new one after 30 s. Of 60 live flows, 12 then shared a public tuple. None did if the three started together.

**Cause.** A regression of [the delay of a changed route](new-flow-precedes-the-former-flows-host.md). Plan backups carry the former routes during that delay, and the late gateway took them for the routes of the host's new flow.

**Fix.** Such a backup has a tag under another key. A gateway that reads it withholds the changed routes, as its peers do, and takes the `via` of the host's flows from their records.

**Cost.** A second restart of all gateways within those 30 s is checked as with a [long route table](long-route-table-loses-its-via.md).

**Test.** `gateway_that_starts_while_a_via_is_disputed_opens_no_flow_to_the_former_via`.
