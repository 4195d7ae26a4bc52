# `serve` dropped a complete request while it reconnected to its server

**Found by** an independent model tester. Three handshakes were 6 s late while the server was busy, so `serve` released their connections. The clients sent a message and closed, and their flows were reset before the server accepted again. No message arrived.

**Cause.** The [reconnection](busy-server-resets-a-late-handshake.md) ended when the stream had failed, although that held acknowledged data and a FIN.

**Fix.** It continues for a stream that has its FIN, within the same limits. In the reproduction two messages now arrive. The third flow never completes its handshake, so nothing of it was acknowledged.

**Cost.** Such a stream keeps its buffer for up to 5 min.

**Test.** `complete_request_that_was_reset_waits_for_a_server_that_restarts`.
