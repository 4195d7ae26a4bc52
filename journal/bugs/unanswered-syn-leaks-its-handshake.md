# A SYN that the kernel dropped leaked its handshake

**Found by** two independent model testers. After one moment with a full accept queue, abandoned handshakes stayed for ever, held their quota and forced cookies. 847 of 2,000 clients with cookies never got their greeting, or a reset.
A third found that an outage of 40 s stranded a plain client that waited for a greeting.

**Cause.** A handshake had a deadline only once its SYN-ACK was sent. And the SYN-ACK's resends ended after 31 s, although only they make an established, silent client repeat its final ACK, which offers its SYN to the kernel again.

**Fix.** A handshake without a SYN-ACK ends `user_timeout` after its opener was last heard. The resends continue every 16 s for as long. So a client with a cookie waits while it answers them.

**Cost.** A forged plain SYN draws 12 SYN-ACKs instead of 6, for at most 1,024 SYNs in 31 s.

**A wrong alarm.** One reproduction still counted 5 flows. Their clients had completed a cookie handshake before they closed, and the sockets were in the accept queue.

**Tests.** `handshake_that_the_transport_never_answers_expires` and `plain_client_that_waits_for_a_greeting_outlasts_an_outage`.
