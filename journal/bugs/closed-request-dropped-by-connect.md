# `connect` dropped the request of a client that had closed in order

**Found by** an independent model tester. A client sent a message and closed while the gateways were down for 115 s. The message never arrived, and neither program was told.

**Cause.** The client's closed socket expired after 60 s, so the proxy's next keepalive drew a reset. During a handshake, the proxy took any reset for a client that had given up.

**Fix.** A reset that follows a FIN does not abandon the handshake.
The same mistake was in the 5 min for which a proxy holds the data of a closed program: it ran during an outage too, although `user_timeout` may be longer. It now counts only while the peer answers. No test waits for that.

**Cost.** The request of a client that half-closes and then resets is delivered too, as it would be over TCP.

**Tests.** `request_that_ended_with_a_fin_survives_a_later_reset_during_an_outage` and `close_during_an_outage_delivers_everything`.
