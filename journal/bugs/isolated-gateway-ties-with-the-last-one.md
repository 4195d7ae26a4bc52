# Routers used an isolated gateway beside the last healthy one

**Found by** an independent model tester, on real processes with BIRD. One of two inside endpoints had crashed. Ten seconds later one of two gateways lost the inside network, and the router kept both next hops.
With the BIRD files from before the [last resort](gateways-without-endpoints-withdraw-for-good.md), or without the crash, it kept only the healthy one.

**Cause.** The healthy gateway had no peer and had lost half of its endpoints, so its answer to `/ready` had `pumice-last-resort` too. The BIRD files announced the same AS path for 200 and for 503.

**Fix.** They prepend the AS once for 200 and twice for 503.

**Cost.** One more `birdc` call in each round of `announce-when-ready`.

Test: the end of `bird_announces_the_address_while_a_gateway_is_ready`.
