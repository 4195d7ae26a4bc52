# A paused gateway replays a request to a server that uses SYN cookies (open)

**Found by** an independent model tester. 0.3.0 has it too.

**How it shows.** Twenty outbound flows connected to a plain server with `tcp_syncookies=2`. Their gateway was paused, and the router withdrew it. Each sent a request, read the answer and closed.
After a pause of 1.5 s the server accepted all 20 again and read each request twice, and after one of 0.15 s it did so for 13. It read no repeat without the pause, without cookies, or after a pause of 3 s.

**Cause.** The host resends the request through another gateway, and the paused one delivers the original later. The server closed last, so it has no `TIME-WAIT`, and Linux keeps no record of a used cookie.
Any network that delays a copy can cause this. Pumice makes the copy after about 50 ms, where Linux waits for 200 ms, and a gateway discards its queue only after a pause of 2 s.

**Not attempted.** A gateway could discard its queued outbound plain segments after a much shorter pause. That would narrow the window, and add losses on a busy machine.

**Test.** `known_issue_short_pause_of_a_gateway_replays_no_request`.
