# A steering peer followed an anycast endpoint to a one-way gateway

**Found by** an independent model tester. An inside endpoint with `anycast` lost its lease at the gateway that routers chose for it. Downloads from peers that steer ran at about 16 kB/s.

**Cause.** That gateway still forwarded the endpoint's segments. The peer answered through it, got `Unreachable`, moved, and followed the next segment back.

**Fix.** A gateway relays the `ANYCAST` segments of a sender without a lease, unless the receiver uses the anycast address too. The peer then follows a gateway that can answer.
A relayed segment is never relayed again, and a congested gateway relays nothing, so a lease that has lapsed everywhere stops no flow.

**Cost.** One more hop for such segments.

Test: `gateway_relays_the_segments_of_an_anycast_client_that_it_cannot_reach`.
