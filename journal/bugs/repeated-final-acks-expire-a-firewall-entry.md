# Repeated final ACKs expired a plain server's firewall entry

**Found by** an independent model tester, in the [repeats of the final ACK](cookie-server-lacks-the-final-ack.md). An outbound connection was silent from its handshake on, as in a pool.
The server's connection tracking entry had a timeout of 300 s, against 432,000 s for a Linux client, and a request after 440 s got no answer.

**Cause.** Linux counts unanswered ACKs with equal numbers and an equal window as retransmissions, and shortens the timeout from the third.

**Fix.** Each repeat lowers its window field by 0, 1 or 2, by another amount than the previous one. A probe would make the server answer, but one that uses SYN cookies may reset the flow for it.

**Cost.** None. A server that has the connection ignores the smaller window.

**Test.** `repeated_final_acks_are_no_retransmissions_for_a_firewall`.
