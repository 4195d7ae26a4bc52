# `serve` connects again after a server's lost reset (open)

**Found by** an independent model tester, as a regression of [the fix for a full accept queue](serve-resets-clients-of-a-cookie-server.md).

**How it shows.** A remote server accepted a silent client's connection and aborted it after 4 s, and its RST was dropped. About 30 s later it had a second connection, and the client was still connected. Before that fix, the client was reset.
If the RST arrives, the client is reset and there is no second connection. No byte is lost or repeated, since `serve` connects again only if it has neither sent nor received any.

**Cause.** In one execution the server drops the final ACK of a SYN cookie. In the other it accepts and aborts the connection, and its RST is lost. In both, the socket of `serve` receives a SYN-ACK, and then only the RST that answers its first keepalive.

**Test.** `server_behind_serve_whose_reset_is_lost_gets_a_second_connection_for_a_silent_client`. It is a documented limit.

## Status

Open. The two executions are the same to `serve`, and the other choice is the former code, which reset 348 of 600 clients of a busy server that sends first. That is worse than a second connection after an empty one.
