# A server that uses SYN cookies accepts a repeated final ACK again (open)

**Found by** an independent model tester, in a load with aborts and gateway kills. Another compared it with Linux alone.

**How it shows.** A plain server with `tcp_syncookies=2` aborts a connection while its packets are lost for 3 s. It closes any later connection, and the client then reads EOF.

| the client | accepts with Linux alone | with 0.3.0 | now |
|---|---|---|---|
| has sent a request, which was acknowledged | 1 | 1 | 1 |
| has sent a request, whose ACK was lost | 2, both with the request | the same | the same |
| sends its request after the abort | 2, the second with the request | the same | the same |
| is silent | 1, and it waits | 1, and it waits | 2, both empty |

Without the loss, or without cookies, each case has one accept.

**Cause.** Linux keeps no record of a used cookie, so any segment that directly follows the SYN opens the connection again. Only the last row is Pumice's: the host [repeats a silent flow's final ACK](cookie-server-lacks-the-final-ack.md).
No byte is lost or repeated in that row, and the client's stream is that of the second connection.

**Why the repeats stay.** In one execution the final ACK is lost after the gateway. In the other it arrives, the server aborts, and its RST is lost before a gateway.
Every process of Pumice sees the same packets in both. The first needs the repeat, or a client that waits for a greeting hangs. In the second the repeat is accepted.

**Test.** `server_whose_reset_is_lost_accepts_a_silent_client_again`, which asserts this as a documented limit.

**Attempt.** The repeats end once the server has sent anything, so the host followed each final ACK with a probe. Its sequence number was 8 too low, which fails the cookie check.
Its acknowledgment was 32,768 too low, so that the RST of a server without the connection would reset nothing. The test then passed, and the last row above had one accept. It was not kept:

| trial | without the probe | with it |
|---|---|---|
| The server aborts, and all its packets after the SYN-ACK are lost. | 2 accepts | 2 accepts |
| 20 healthy connections to a listener with `TCP_DEFER_ACCEPT`, without cookies | it sends no RST | it sends 20 |
| the server's segments, in and out, for 100 short connections | 1,002 | 1,204 |

Those connections survived. But a firewall or load balancer that does not check an RST's sequence number would end each of them; none was tried.

## Status

A probe after the final ACK was coded. It narrows the trigger, but draws RSTs from healthy servers in plain use, which is worse than an empty second connection.
No complete fix exists: if the probe or its answer is lost too, both executions above leave the host with the same history and the server with no state, so any segment that connects the first reopens the second.
