# A gateway with one endpoint and no peer stayed ready

**Found** during the [fix of isolated gateways](isolated-gateway-becomes-ready.md), in a scripted cluster. A gateway lost its peer and four of five backends. Under ECMP, the flows of those four stalled there until the partition ended.

**Root cause.** Only a peer's report could show that the lost endpoints still ran.

**Fix.** A ready gateway tells each endpoint how many endpoints it has in lease, and heartbeats relay the highest count. It takes the place of a peer's report in the existing rule.
Half of the remaining endpoints must relay it, so one lying endpoint among many withdraws no gateway.

If the remaining endpoints reach no other gateway, the inputs are those of a last gateway whose peers and other endpoints have died. It stays ready, but as the [last resort](gateways-without-endpoints-withdraw-for-good.md).

| option | why not |
|---|---|
| Withdraw whenever endpoints hear more gateways | Two gateways that lose only each other would both withdraw. |
| Do so only after losing most endpoints | They would still both withdraw when most backends die. |

**Cost.** Four bytes in each heartbeat, and six in its answer. The relayed count is taken to be about three periods old, so this withdrawal is that much later than one on a peer's report. Old endpoints and gateways relay nothing.

Tests: `gateway_that_keeps_one_endpoint_and_no_peer_withdraws`, `gateways_that_lose_each_other_stay_ready_when_most_backends_die` and `small_side_of_a_complete_partition_is_the_last_resort`.
