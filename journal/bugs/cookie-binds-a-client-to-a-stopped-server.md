# A SYN cookie bound a plain client to a server that had stopped or was busy

**Found by** independent model testers, as the rest of two bugs: [forged SYNs](half-open-flows-fill-limits.md) and [a full accept queue](serve-refuses-for-a-full-accept-queue.md).
During a SYN flood, a client was reset if its server refused it, although another backend could have taken it, or left it unanswered for 10 s.

**Cause.** A cookie establishes the client before the server is asked, and only the backend that issued it could verify it.

**Fix.** The cookie's window is 0, so no byte has moved yet, and each backend already translates between a cookie and its transport's numbers. The first backend spends the cookie, and returns the SYN with it.
The gateway passes both to the next backend, which proceeds as if it had verified the cookie itself. The only busy backend gets its own client back.

| option | verdict |
|---|---|
| Ask the server before every cookie | It passes the flood to the server, which is what cookies prevent. |
| Ask it for a sample of the SYNs | It only shortens the time, as `--health-check tcp` does. |
| Trailing fields in `PlainReject` and `PlainSyn` | Their packet takes the rest of the frame, and an old backend would answer an established client with another SYN-ACK. |
| Let the client of a busy server retransmit | Its cookie expires within two minutes, and a client that waits for a greeting sends nothing. |

Two holders with the same sequence numbers would split a stream. So the first backend never accepts that cookie again, also after a restart of a TUN agent, and copies of the new frames are dropped at both hops.

**Cost.** Two new frames. If a gateway or the next backend is older, the client is [reset as before](handover-strands-a-cookie-client.md). If a frame is lost, the lookup that answers its next segment resets it, under the rules for plain flows.
A client that has vanished visits busy servers for up to 5 min.

**Tests.** `client_with_a_cookie_moves_from_a_server_that_has_just_stopped`, `syn_flood_exposes_no_server_that_has_just_stopped`, `plain_client_with_a_cookie_waits_for_a_full_accept_queue` and `client_with_a_cookie_is_reset_if_no_backend_takes_it`.
