# Relays missed the few gateways that reached a backend

**Found by** an independent model tester, with a backend that reached 2 of 40 gateways behind an ECMP router. Flows of plain clients and `anycast` devices timed out.

**Cause.** A relay went to a random peer, and only once. A plain peer doubles the interval of its retransmissions, so it makes about ten attempts.

**Fix.** Each gateway tells its peers which of its endpoints in lease at most half of the gateways answer. Seven relays in eight go to a peer that has named one that the relaying gateway lacks.
A peer that is not ready counts if no ready one has that endpoint: in the same runs a backend's only gateway withdrew, because it had lost the other endpoints.
The eighth stays random, since a relay can have other causes. The choice needs no holder, which a plain segment does not name.

**Cost.** One frame to each peer in each period, only while such an endpoint exists. Several such endpoints with different gateways share the attempts. An endpoint of the previous release reports no count, and gets no help.

Tests: `relays_find_the_only_gateway_of_forty_that_reaches_the_backend`, `relays_reach_the_only_gateway_of_a_backend_although_it_has_withdrawn`.

## The relays of other backends

An independent model tester noted that seven in eight of all relays then go to those peers, whatever their backend. In the simulator, with such a peer that could not reach a second backend either, a plain flow to that one never got its request through.

**Fix.** A packet that names its holder follows only the reports about that holder. A plain segment names none. So while the gateway has a lapsed endpoint that no peer has named, the remaining ready peers get the same share as each named set.

**Cost.** About half of a plain flow's relays then miss, and 3 of 40 requests took over 2 s. A backend that has died counts as such an endpoint until it is forgotten.

Tests: `relays_of_a_device_ignore_the_few_gateways_of_another_backend` and `relays_of_a_plain_peer_also_go_to_the_gateways_of_another_backend`.
