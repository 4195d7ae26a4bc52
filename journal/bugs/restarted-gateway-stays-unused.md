# A gateway that was upgraded quickly got no more flows

**Found by** the [operator trial](../operator-trial.md). A gateway was drained and started again within 2 s. Sixteen seconds later `pumice status` showed it ready, with 0 cached
flows and 0 new ones a second, while the other gateway took all 17. No flow broke, so no checker had objected.

**Root cause.** The NOT_READY flag of a datagram overrides the gateway list until the next list arrives, and an endpoint fetches a list only when its version differs. The version is a hash
of the contents. The restart restored it before the outside endpoint's next refresh, 5 s later, so no list was fetched. Nothing was sent to that gateway either, so no datagram corrected the flag.
A rolling upgrade could so leave an endpoint with one usable gateway, until the list next changed. Inside endpoints hear each change in their heartbeats.

**Fix.** When a datagram says that a gateway listed as ready is not, the endpoint forgets the version, so its next refresh fetches the list. Probing every gateway that is not ready would also work,
but costs probes for as long as a drain lasts. The test is `gateway_that_drains_and_restarts_between_two_refreshes_gets_flows_again`.

**Wrong guess.** The first form of that test passed without the fix: the restarted gateway was one of the device's seeds, and refreshes probe those. The bug needs a gateway that is not a seed, and no
refresh during the drain, so the second trial, on unfixed code, did not show it.
