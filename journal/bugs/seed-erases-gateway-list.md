# A seed's short list erased the gateways that worked

**Found by** two independent model testers. A seed lost its peers and backends but still answered its client, which dropped the two other gateways about 35 s later, while they carried its traffic: 30 of 30 flows were reset at `user_timeout`.
With no partition at all, a restarted seed without `peers` listed only itself for a moment. A client that started then kept that list, and 10 of 10 flows died with the seed.

**Cause.** The latest list of a ready seed replaced all knowledge. Nothing remembered an omitted gateway, and a list of one was trusted for a whole `refresh_interval`.

**Fix.** A host keeps the last 64 gateways that left its list (`Fallback`). While a flow has been silent for a horizon, or a refresh is unanswered, it probes them at doubling intervals. One that answers as ready is listed as *omitted*, so it gets only the flows that the listed ones cannot carry.
An inside endpoint does the same for gateways that it has forgotten, and also while it has no lease. A list that has just become one gateway long is checked again within seconds.

**Rejected.** Never dropping a gateway that is heard would make a forged list permanent ([forged-gateway-list](forged-gateway-list.md)). Making the isolated gateway unready is needed too, but misses a seed that keeps one backend, which is the test's case.
Checking every changed list twice would cost a second fetch at every device after each gateway's death.

**Cost.** While such a seed stays ready, the omitted gateways are still dropped every 30 s, and a flow then stalls for about a horizon. On real processes the longest wait in 90 s was 1.2 s, and all 30 flows survived.

Tests: `flows_outlive_a_seed_that_lists_only_itself_and_cannot_reach_their_backend`, `device_corrects_the_list_of_a_seed_that_has_not_found_its_peers_yet`, `backend_returns_to_a_gateway_that_it_had_forgotten_when_its_seed_dies`.
