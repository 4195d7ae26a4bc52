# Gateways without `peers` that shared endpoints never refused a connection

**Found by** an independent model tester, on real processes. Two gateways had one key file and no `peers`, and endpoints named both. A connection to a service without backends hung for over 12 s. Release `e52f8e1` refused it at once.

**Root cause.** Each gateway took the other, which its endpoints counted, for a peer behind a [partition](partitioned-gateway-resets-plain-flows.md) that might have a backend. That never ended. For the same reason, by the code, it reset no plain flow.

**Fix.** A gateway with neither configured nor former peers waits only while the [relayed count](gateway-with-one-endpoint-stays-ready.md) of another gateway's endpoints exceeds its own. Evidence for a plain reset must be older than that count.

**Cost.** Equal counts of different endpoints go unnoticed, as in `e52f8e1`. Gateways with `peers` keep the stricter rule.

Tests: `gateways_without_peers_that_share_endpoints_refuse_a_service_without_backends` and `gateway_without_peers_refuses_nothing_while_another_has_more_endpoints`.
