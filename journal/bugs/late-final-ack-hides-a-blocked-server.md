# A late final ACK hid from `serve` that an unused connection blocked its server

**Found by** an independent model tester, who compared the [release of unused connections](unused-connection-harms-the-server.md) with the released binary.
Three clients connected to a server with one worker. The first one's final ACK arrived after the third's, and the second vanished. The third had no response after 25 s. The release answered it after 2.0 s.

**Cause.** `serve` numbered connections in the order of their final ACKs, so the response to the first client counted as one on a later connection than the third's.

**Fix.** It numbers them as they connect to the server, and again when they reconnect.

**Cost.** One more atomic operation for each connection.

**Test.** `response_on_an_earlier_connection_keeps_no_overdue_handshake_connected`.
