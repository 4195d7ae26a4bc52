# A paused gateway replays a request to a server that uses SYN cookies (open if the server aborts)

**Found by** an independent model tester. 0.3.0 has it too.

**How it showed.** Twenty outbound flows connected to a plain server with `tcp_syncookies=2`. Their gateway was paused, and the router withdrew it. Each sent a request, read the answer and closed.
After a pause of 1.5 s the server accepted all 20 again and read each request twice, and after one of 0.15 s it did so for 13. It read no repeat without the pause, without cookies, or after a pause of 3 s.

**Cause.** The host resends the request through another gateway, and the paused one delivers the original later. The server closed last, so it has no `TIME-WAIT`, and Linux keeps no record of a used cookie.
Any network that delays a copy can cause this. Pumice makes the copy after about 50 ms, where Linux waits for 200 ms, and a gateway discards its queue only after a pause of 2 s.

**Fix.** The copy is a harmless duplicate while the server has the connection. So for 2.5 s after an outbound flow has resent its first bytes, the host delays the segment that would end the server's state:
the ACK of the server's FIN, which leaves it in `LAST-ACK`, or its own RST. Data and both FINs pass at once. This needs nothing of the gateway, so it also covers an old one, a paused virtual machine and a queue in the network.
The tester's script then showed no repeat after pauses of 0.15, 1.5 and 1.85 s.

**Cost.** Only flows that resent their first bytes pay. The server learns of their abort up to 2.5 s later, and repeats its FIN meanwhile. A proxy keeps their public port, and delays its exit, until then.

**Not taken.** An age limit at the gateway would have to be below the host's 50 ms. A standing queue of that length would then drop every first segment, and the gateway cannot see a delay before its socket.

**Tests.** `short_pause_of_a_gateway_replays_no_request`, `short_pause_of_a_gateway_replays_no_request_of_a_client_that_aborts`, and the simulator's module `plain_replays`.

## Status

Fixed unless the server aborts the connection, or the host's process ends within those 2.5 s. After the server's RST no segment of the host can keep or restore its state before the copy arrives, and no fix at the gateway was coded.
`known_issue_short_pause_of_a_gateway_replays_no_request_that_the_server_aborts` shows that case.
