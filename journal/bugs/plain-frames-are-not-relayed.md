# An anycast backend's plain segments were not relayed

**Found by** an independent model tester. A gateway restarted while its datagrams did not reach a backend with `anycast`. Flows of devices continued through its relays, and 10 of 10 plain flows carried nothing.

**Root cause.** A `Plain` or `PlainReturn` frame of an endpoint that the directory lacks was dropped, where a `Packet` is relayed.

**Fix.** Both are relayed to a ready peer.

**Cost.** A forged frame to the anycast address costs one relay, as a forged `Packet` does.

Test: `gateway_that_does_not_know_an_anycast_backend_relays_its_segments`.
