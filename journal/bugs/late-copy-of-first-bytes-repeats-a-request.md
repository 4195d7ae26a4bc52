# One short pause of a gateway made a busy server execute requests twice

**Found by** an independent model tester. Version 0.3.1 did not have it.

**How it showed.** A host opened 100 outbound connections at once to a Linux server whose accept queue was full for 3 s, so that it answered with SYN cookies. One gateway was then paused for 1.5 s.
The server read 46 to 69 of 400 requests a second time, on a new connection. No client saw an error.

**Cause.** A copy of the [first bytes](../expiring-first-bytes.md) had no deadline once the flow had waited 2.5 s. That wait was counted as a first fault, but a server that sends cookies is overloaded, and causes the wait itself.

**The invariant** is that no gateway delivers a copy after the server's connection has ended. "One copy at a time" was only a part of it, and reading the code against the whole found two more gaps:

| gap | shown by | fix |
|---|---|---|
| Late copies had no deadline. | real processes and the simulator | Every copy has one. It lives for at least a third of the flow's wait, up to a twelfth of `user_timeout`. |
| The first copy arrives and its ACK is lost. The second is delayed, but by less than its lifetime, and the flow ends meanwhile through another gateway. | the simulator only | After a repeated copy, the host withholds its RST and its last ACK until the deadline, and does not reuse the port. |
| Linux adds the MSS index to a cookie, so a segment that starts 1 to 3 bytes late passes as another MSS. The request after a SOCKS5 greeting is such a segment. | the simulator shows the late copy; Linux's part is from reading | Segments that start within those bytes have deadlines too. |

An ICMP error also ended the deadline if it quoted any segment. It now does so only if it quotes the first unacknowledged one.

## Options

| option | result |
|---|---|
| A lifetime that grows by a fifth of the wait, as the resend interval does | The first bytes passed a queue of 1.5 s after 10.2 s. The existing test allows 8 s. |
| The same, but at least the host's measured queue delay | Still 10.2 s in that test. |
| A third of the wait, added to the least lifetime | That test passes, but the first resends of every flow come later. |
| **At least a third of the wait** | That test passes unchanged, and the first resends keep their times. |
| Send the ending through the gateway that has the copy | Not built. The XDP program, another worker or a router can still overtake the copy. |
| A receipt from the gateway for a repeated copy | Not built. It would remove most of the delay of endings, at the price of a frame. Try it if endings show in the tail of a plain storm. |

**Failed attempts to show the second gap on real processes.** Nine pauses of 0.3 to 1.5 s under 1,800 requests repeated none with 0.4.0, and three hand-timed tests passed with 0.4.0 too, so they were deleted.
In the one that was counted, all three copies took the gateway that was still running. The trigger therefore needs a lost ACK and a delay that begins just as the copy is sent.

**A bug of the first version.** A withheld RST was lost if the TUN agent restarted meanwhile. Two existing tests caught it, and the flow's slot now stays until the RST has left.

## Result and cost

The tester's script showed no repeat in four runs: with the defaults, with packet loss, with a pause of 0.5 s and with a wait of 8 s. In the last, one of 400 requests got no response within its 20 s, which was not traced.

- After a wait of W, a lost copy is repeated up to W/3 later, and at most 10 s with the default `user_timeout`. It was W/5.
- A flow that has resent its first bytes ends at its server up to one lifetime later: 252 ms in the test of an abort. Its client is not delayed.
- A server that aborts while a repeated copy is on its way can still read it again, [as without Pumice](cookie-server-that-aborts-reads-twice.md).

**Tests.** `gateway_delivers_no_delayed_copy_after_a_long_wait`, `no_copy_follows_the_segment_that_ends_the_servers_connection` and `gateway_delivers_no_delayed_copy_of_bytes_that_follow_a_short_greeting`.
Two tests required an ending within 10 ms of a resent request, which is the second gap. Their successors require it by the deadline, and within 10 ms after it.
