# A stopping TUN agent lost its last resets

**Found by** two independent model testers. After SIGTERM, peers stayed established: up to 4,000 of 4,000 whose sessions had left the caches, 20 of 20 with a round trip of 50 ms to the gateways, and 12 to 27 of 60 just after a gateway's death.

**Cause.** The agent sent each RST once, said goodbye after a fixed 30 ms, and exited after 300 ms. The goodbye ended the recoveries that the RSTs needed, and none failed over.

**Fix.** Leaving has two steps. `reset_flows` fails the flows and refuses new ones, but the endpoint stays registered, and repeats each RST until the peer confirms it, as for any abort.
The goodbye follows when all are confirmed, or after 3 s plus the horizon. `agent cleanup` does the same, and so does the library's `close`, whose last resets had only 100 ms.

**Cost.** A stop takes up to that much longer if a peer is unreachable.

**Test.** `stop_repeats_the_resets_that_a_dead_gateway_has_lost`, and `leaving_endpoint_resets_distant_uncached_flows_past_a_dead_gateway`.
