# A denied session waited behind a lossy path to its holder

**Found by** regression seed 1052146245, when an additional `RareLeases` datagram shifted its random draws. A lost flow was reset 0.4 s after its deadline.

**Cause.** Behind routers, a gateway's path to a backend lost most datagrams, so repeated queries filled that backend's window. A session that the backend has denied is never queued, and its segments were dropped. The few answers that arrived kept the backend from counting as silent, which would have relayed them.

**Fix.** While the gateway repeats queries to that holder, it relays such a segment in place of dropping it, unless it is congested.

**Cost.** Replayed segments of ended sessions can reach a second gateway in that state.

**Test.** That seed, in `regression_seeds_keep_every_promise`.
