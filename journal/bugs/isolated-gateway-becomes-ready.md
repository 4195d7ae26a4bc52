# An isolated gateway became ready again

**Found by** three independent model testers, on real processes. A gateway lost its peers and backends, and still reached the clients. After about 30 s it was ready again, with no endpoint.
It refused a third of all connections, drew ECMP traffic that it could not carry, and after `holder_timeout` reset a third of the plain flows. With fewer than three endpoints, or after a restart, it never withdrew.

**Root cause.** Silence expired into evidence. Without peers, a lapsed endpoint counted as lost for ten leases and then as dead, and an empty directory was then complete.

**Fix.** A gateway with configured or former peers is *starting*, with no time limit, while it hears no peer and has no endpoint in lease. If it is the last gateway, it can serve nothing anyway.
The same holds for several gateways that are cut off together: none has an endpoint, each has lost some, and a peer has vanished without a drain.

**Failed attempt.** The first version looked only at leases. In `storm_whose_queue_outlasts_every_lease_breaks_no_flow` every lease lapses behind 10 s queues, so the gateways withdrew together, and the longest
stall rose from 87 s to 103 s. A heartbeat that echoes a new nonce now shows a working path, even if it is too late for a lease.

**Cost.**

- In a cluster without any running inside endpoint, a gateway that has lost a peer is not ready. Connections then time out instead of being refused.
- A gateway that starts with unreachable peers is still ready for one heartbeat period, after its 2 s of catch-up. A service manager waits for that, and the first gateway of a new cluster looks the same. It refuses and resets nothing in that time.
- A gateway that keeps one endpoint and no peer needed [a further fix](gateway-with-one-endpoint-stays-ready.md).

Tests: `gateways_without_the_inside_network_stay_starting_and_refuse_nothing`, `gateway_that_restarts_without_the_inside_network_stays_starting` and `gateway_without_the_inside_network_resets_no_plain_flow`.
