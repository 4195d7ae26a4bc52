# A gateway that started without the inside network was ready

**Found by** an independent model tester, on real processes whose routes followed `/ready`. Each such gateway drew flows that it could not carry. In the first three cases it also reset plain flows after `holder_timeout`.

| case | cause | fix |
|---|---|---|
| The only gateway in a shared `peers` list restarts behind a partition. | Its own address is ignored, so it was a cluster of one. | Any `peers` make it part of a cluster. |
| That gateway returns with a retired cluster secret. | The same. | The same. |
| Two new gateways reach only each other. | Only a lost peer counted as a sign of a partition. | Until the first endpoint registers, so does a silent configured peer. |
| A withdrawn gateway restarts, and reaches its peers' control ports but no endpoint. | Only lapsed leases counted as lost endpoints. | It withdraws after a peer has had twice as many for three leases. |

The [rule for isolation](isolated-gateway-becomes-ready.md) relied on losses that a new process has not seen. Independently of readiness, a gateway is now cold until its first endpoint registers, so even one without `peers` resets no plain flow before that.
It is the [last resort](gateways-without-endpoints-withdraw-for-good.md) meanwhile.

**Cost.** In a cluster without any inside endpoint, gateways are unready while one in `peers` is down. In the last case the gateway is still ready from its catch-up until about 9 s after its start.

Tests: `gateways_that_start_without_the_inside_network_reset_no_plain_flow` and `gateway_that_restarts_without_its_peers_endpoints_withdraws`.
