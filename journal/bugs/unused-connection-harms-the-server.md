# The connection that `serve` keeps for a late handshake blocked or misled its server

**Found by** an independent model tester, who compared the [fix for late final ACKs](serve-abandons-a-slow-handshake.md) with the released binary.
The release resets an unused connection to the server after 2 s. That fix keeps it for the life of the handshake.

| trigger | release | with that fix | now |
|---|---|---|---|
| One client vanishes after its SYN, and the server has one worker. | The next client waits 2.0 s. | It has no response after 200 s. | It waits 4.0 s. |
| The same with an HTTP health check, and no next client. | The server stays healthy. | It is still unhealthy after 30 s (measured with the first row fixed). | It is healthy again by then. |
| The final ACK is 6 s late, and the server answers 3 s of silence with 408 and a close. | 200 | 408 | 200 |

**Cause.** In the first two cases the worker reads the unused connection. In the third, `serve` connected again only if the server had closed without sending anything.

**Fix.** An overdue handshake releases its connection once the server has responded on no later connection for 2 to 4 s, or is unhealthy and does not refuse a new connection.
A connection that the server closes is replaced, whatever preceded the close, unless the server had responded and closed before the handshake was overdue.

Reconnecting every 2 s was rejected: a server with one worker would stay slow for minutes, and one that accepts only once would lose its client.

**Cost.** Two atomic operations for each connection. A server that is slow or unhealthy, or that never writes, also makes overdue handshakes release their connections, and they then need its listener again.
A server with one worker is unhealthy until its checks pass again. One vanished client still makes a drain last until its timeout (31.1 s, against 3.1 s in the release).

**Tests.** `overdue_handshake_releases_a_server_that_does_not_respond_to_a_later_connection`, `overdue_handshake_releases_an_unhealthy_server_that_listens` and `late_final_ack_reconnects_to_a_server_that_has_sent_an_idle_timeout_message`,
and for what must not change, `late_final_ack_gets_the_message_of_a_server_that_closed_at_once` and `late_final_ack_needs_no_listener_at_an_unhealthy_server`.

**An intermittent failure.** The test of the idle timeout's message failed once among other tests, with no second connection, and passed in 24 processes of its own. The cause was not isolated, so both candidates were removed.
A process that another test is spawning can delay the FIN of a close, so the test now shuts its socket down first. The runtime's cached readiness can lag behind a FIN, so `serve` now asks the kernel.

A third cause remained. `serve` judged whether the server had closed within 2 s when its own timer ran, so a delay of 1 s made that test's message count as a response.
`paused_proxy_takes_no_idle_timeout_message_for_a_response` stops the proxy for that time, and failed. `serve` now takes the time of the close from the kernel. Whether this was the cause of those failures is not known.
