# An anycast backend stayed at a gateway that could not send

**Found by** reading, and by an independent model tester who removed one gateway's route to the outside. Routers kept sending a backend's datagrams there, and its flows with plain peers and `anycast` devices timed out.

**Cause.** With `anycast`, an endpoint never chose a gateway, although an inside one has every gateway's own address for its heartbeats.

**Fix.** After three timeouts or six duplicates, or two of either for a plain flow, a flow of an inside endpoint takes a *detour* through a listed gateway. Two in three further losses try the next gateway, and the third the anycast address.
The first detour ends with its answer. A second one within 60 s lasts for the rest of that time, unless it loses a segment or its gateway is not ready.
In the first version every detour lasted, so a router that was slow to drop a dead gateway took flows off its paths for good.

**Not taken.** Suspending `anycast` for the whole endpoint: any dead device causes timeouts. Withdrawing the gateway: it cannot see a loss beyond its own link.

**Cost.** A lookup in a map, which is usually empty, for each segment to the anycast address. While the fault lasts, each loss on a detour costs those timeouts again.

Test: `anycast_backend_leaves_a_gateway_that_cannot_send_to_its_peers`.
