# A gateway's drain moved the sources of a backend that another gateway could not reach

**Found by** an independent model tester, in a record of requests under random cuts and drains, after [the fix of `source-affinity`](source-affinity-ignores-an-unheard-backend.md). About a second after a third gateway's exit, TCP and UDP sources changed their backend. In three drains, 377 of 13,500 answers came from another backend, and none if that gateway was killed instead.

**Cause.** Peers drop a drained gateway at once, but a backend counts its answers for up to a lease. The backend's count then equalled the number of gateways, so it looked fully reachable and the report of its offers ended.

**Fix.** The count is compared with the highest number of reporting peers, which holds for a lease after each decrease.
Keeping only the endpoints of the previous report would miss a cut that begins just before the exit, so that was not built.

**Cost.** A site with up to 256 endpoints sends each peer its hints and offers for up to a lease after a gateway has left.

**Omitted offers.** A report has at most 1,024 offers, and the sources of an omitted backend moved. If no complete report names an endpoint, the gateway now takes the offers of its last heartbeat there. `sources_keep_a_missing_backend_beyond_1024_offers` was an expected failure.

**Open.** A gateway that has never heard the backend has no such heartbeat: `known_issue_restarted_gateway_keeps_the_sources_of_a_missing_backend_beyond_1024_offers`. It could request the missing offers from a peer, which was not built. A higher limit costs every peer 14 datagrams a period for each 1,024 offers.

**Test.** `sources_keep_a_missing_backend_while_other_gateways_leave` failed before. The script now shows 0 of 13,500, and the record's seed 0 wrong requests instead of 23.
