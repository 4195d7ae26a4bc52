# `key retire` missed an endpoint that only a dead gateway had heard

**Found by** an independent model tester, on real processes. A backend reached only one of two gateways, which died. `key retire` succeeded 6 s later, and 20 of 20 flows were reset.

**Root cause.** A gateway's uptime counted as proof that it had heard every endpoint.

**Fix.** A key report has a new trailing field, `coverage_start_millis`, and only the uptime after it counts towards `--max-silence`. It moves to the present when a peer falls silent or restarts while its last report counted more endpoints,
and while the gateway is isolated or its endpoints hear a gateway that it does not. Restarting the coverage whenever a peer counts more was rejected on paper: each new endpoint reaches some gateway first.

**Cost.** After such a loss, `retire` needs `--endpoint-count` or another `--max-silence`. Equal counts of different endpoints go unnoticed.

Test: `uptime_permits_no_retirement_after_the_death_of_a_peer_that_knew_more_endpoints`.
