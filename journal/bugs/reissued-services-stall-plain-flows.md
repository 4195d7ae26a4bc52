# Plain flows hung after a restart without their service

**Found by** an independent model tester. A TUN backend got a credential for another service and restarted. Its 5 plain clients had neither data nor a reset after 150 s.

**Cause.** The agent restored the flows and claimed their segments, but gateways dropped what it sent from that service's address.

**Fix.** It does not restore them. Their sockets are reset, and gateways reset the clients as for any lost plain flow. Flows with a session continue.

**Cost.** Their slots count as `lost_slots`. A client learns of it when it sends, and not before a gateway has run for `holder_timeout`, as for [any lost flow](cold-gateway-resets-no-plain-flow.md).
In a cluster that had just started, Linux clients were reset 215 s after their request: their backoff sent nothing between 102 s and then.

**Test.** `restart_without_a_service_resets_its_plain_flows`.
