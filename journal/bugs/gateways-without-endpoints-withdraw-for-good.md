# Gateways without endpoints withdrew their route for good

**Found by** an independent model tester, on real processes with BIRD. One of three gateways died. The only backend crashed 8 s later, and was restarted with the anycast address as its only seed.
Both survivors had withdrawn the route, and the backend was still not registered after 70 s. Release `e52f8e1` took 0.1 s.

**Cause.** The [fix of isolated gateways](isolated-gateway-becomes-ready.md) took any lost peer, however long ago it died, as a sign that the endpoints' silence was a partition.

**Fix.** Each endpoint's last heartbeat says how many gateways answered it. If that is no more than the gateway still hears, the peer was gone before the endpoint, and the gateways stay ready. The backend now registers after 0.1 s.

**Cost.** Gateways that are cut off together while all others are down stay ready, even after one of those returns.

**The last gateway.** That fix needed a surviving peer. A lone gateway now applies the same evidence: it stays ready if every endpoint that it has lost had reported no other gateway.
It still refuses and resets nothing, because a peer may have returned behind a partition.

**An earlier death.** Both fixes counted every lapsed endpoint, so a backend that had crashed long before the peer still made the gateways withdraw. An endpoint is now left out once all its gateways have been heard after its lapse, without it,
and another endpoint has been in lease since. [Without that last condition](outage-hides-a-later-partition.md), live flows stalled.

**What no gateway can decide.** These two executions give it the same inputs. In the first, its peer and its last backend die together, or it restarts after their death. In the second, it loses the inside network at that moment.
It must announce the address in the first, and must not attract flows in the second.

The router can tell them apart, since it has another route only in the second. So `/ready` has the header `pumice-last-resort`, and the BIRD example then announces a longer AS path.
The status code is unchanged. A health check that reads only that still leaves the route withdrawn in the first execution, where release `e52f8e1` announced it after 30 s.
The same holds for gateways that have had no endpoint yet while a configured peer is down, or whose `peers` name only themselves: an independent model tester saw 503 from 3 s after the start until the first backend, where that release answered 200.
`known_issue_first_backend_reaches_a_lone_gateway_through_routers_without_the_last_resort` shows it.

| attempt, for a gateway that has never had an endpoint | result |
|---|---|
| Stay ready as the last resort | That test passes, and four fail. In `gateway_that_restarts_without_the_inside_network_stays_starting` and `gateways_that_start_without_the_inside_network_reset_no_plain_flow`, a gateway that reaches no backend attracts its share of all flows for good. |
| Be ready for 5 s of every 30 | The tests sample the state too rarely to notice, but such a gateway then stalls its share for a sixth of the time, and a first backend waits for up to 25 s. |

Neither was kept. A stall of established flows is worse than a wait that one `listen` address among the backend's seeds avoids.

Tests: `gateways_that_lost_a_peer_before_their_last_backend_keep_their_route`, `last_gateway_gets_a_backend_whose_only_seed_is_the_anycast_address`,
`backend_that_died_before_a_peer_withdraws_no_route`, `last_gateway_refuses_nothing_once_it_has_lost_its_endpoints_too`, and the end of `bird_announces_the_address_while_a_gateway_is_ready`.

The seeded simulator's rule that every gateway ends ready cannot hold in the first execution: seeds 1679 and 1822 end in it, with the inputs of `gateway_that_restarts_without_the_inside_network_stays_starting`.
Such a gateway must now be the last resort. The simulator then starts a backend, and requires every gateway to be ready within two leases. A configured peer that has never started counts as gone (seed 510001451).
The exception does not apply if every inside endpoint ran for three leases after the last fault of a gateway or link, or ended that long before the first, since their heartbeats then separate the two executions.
