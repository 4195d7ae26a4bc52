# Each relay waited for a silence of its own

**Found by** the simulator, in seeds 110638603, 130476939 and 4050704163. Behind routers, a gateway could not send to a holder that was still in lease. An exchange took up to 3.1 s.

**Cause.** The request waited [in the queue](queries-wait-behind-lost-ones.md), and then for 1 s of silence, before it was relayed. The answer was a miss at the same gateway, and waited another second, although the holder had just been found silent.

**Fix.** For 2 s after a holder has counted as silent, and until it answers, a worker relays its misses without a query.

I rejected doing so without a time limit: no query is sent meanwhile, so nothing would show the holder's return. Relaying *and* querying could answer a forged source twice.

**Cost.** After a holder's pause of over 1 s, its misses take a detour through a peer for up to 2 s.

Tests: `exchange_through_a_gateway_that_cannot_reach_the_holder_waits_for_one_relay`, `relays_for_a_silent_holder_end_after_its_return`.
