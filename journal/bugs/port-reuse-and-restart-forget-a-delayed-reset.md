# A restart forgot a delayed RST once its port was reused

**Found by** an independent model tester, on real processes, as a regression of the [RST's delay for a cookie server](paused-gateway-replays-a-request-to-a-cookie-server.md).

**How it showed.** Outbound plain flows resent their request, aborted, and connected again from the same port. Their TUN agent was killed and restarted within the delay of 2.5 s.
The server kept 100 of 120 aborted connections established for the 25 s that the run waited, and none before the delay existed or with fresh ports. Without packet loss it kept 40, since a restored flow's first bytes count as resent. No live flow was affected.

**Cause.** The aborted flow kept its slot so that a successor would reset the server. The new socket's slot had the same inner tuple, and the successor freed the slot that the socket did not match.
The two flows have different public ports, so nothing else ended the server's first connection.

**Fix.** The successor restores such an outbound plain flow first, aborts it, and leaves the inner tuple to the live flow. It does so only if no other slot has the flow's public tuple. The same runs then left no connection.

**Test.** `delayed_reset_outlives_a_restart_after_its_port_is_reused`.
