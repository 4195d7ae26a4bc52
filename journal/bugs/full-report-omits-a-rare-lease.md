# Relays miss an endpoint that a full `RareLeases` omits

**Found by** an independent model tester, in the simulator. **Fixed** by [reports of several pages](../control-plane-scale.md#limits).

**How it shows.** 257 endpoints reach only one gateway, and routers send a device to another. Of ten requests to the backend with the highest identifier, 4 took over 2 s with 6 gateways (at most 8.2 s), and 6 with 8 gateways (at most 43.9 s).
With 256 such endpoints, the slowest took 0.13 s.

**Cause.** A gateway [names at most 256 such endpoints](relays-miss-the-reachable-gateway.md) to its peers. A relay for any other goes to a random peer, and each miss costs a retransmission.

**Test.** `relays_find_the_only_gateway_of_a_backend_beyond_one_page_of_a_report`.

## An earlier attempt

Another fix was written that sends the relays of every unnamed holder to the named peers while a report is full. With 24 gateways, that took the late requests from 2 of 10 to at most 1.
It was left out: that margin is thin, and by reading it again draws the relays of unrelated backends to those peers. A report of several pages was not tried.
