# A new gateway became ready without a backend that was only slow

**Found by** a test that failed once at a load average of about 70: just after all gateways were replaced, `status` showed an active backend for 0 services instead of 2,999.

**How it was reproduced.** Twelve copies of the test on two cores: five failed. In the log that was read, the gateway was ready 0.5 s after its start, and the backend registered 0.9 s later.

**Cause.** The catch-up took a hinted endpoint for dead after 300 ms without progress, although a peer held its lease. A backend with thousands of services needs longer on a busy host. A rolling restart can then stop the last gateway that has it.

| option | failures of 12 |
|---|---|
| 0.4.0's rule | 5 |
| Wait longer only for endpoints that have answered and still send their services | 1 |
| **Wait for every hinted endpoint until the catch-up's deadline of 2 s** | 0, in each of two runs |

**Cost.** A gateway that starts while a dead endpoint still has a lease is ready after 2 s instead of 0.3 s. In a large site with constant restarts, that is most starts. It forwards the flows that reach it meanwhile.

**Tests.** `new_gateway_is_not_ready_while_a_backend_still_sends_its_services`, and a delay of 0.3 s in `new_gateway_keeps_source_affinity`, which was an expected failure. A delay of 1.5 s still failed there, by a separate cause. `wait_for_dead_endpoints_and_silent_peers_is_bounded` required the 300 ms, and now requires the 2 s as exactly. `anycast_packet_is_relayed_one_hop` runs 2 s longer before it begins.
