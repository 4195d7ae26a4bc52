# `serve` reset an established flow whose final ACK was late

**Found by** an independent model tester. The gateways restarted between a SYN-ACK and its ACK. If the server then closed its listener, or `serve` got SIGTERM, the established client was reset.

**Cause.** After 2 s, `serve` reset its connection to the server, in case the SYN was forged. It connected again at the ACK, or gave up in a drain.

| option | verdict |
|---|---|
| Keep every connection while its handshake lives | One burst of forged SYNs holds 1,024 connections to the server for four minutes. |
| Keep them while gateways do not answer | A backend cannot see an outage on the client's side. |
| **Keep those of validated openers, and the latest 32 others** | Chosen. The rest connect again at their ACK, as before. |

A drain now waits for answered handshakes. A server may close a connection that stays idle through an outage, so `serve` also connects again if the server has closed it. The kept connection caused [two further bugs](unused-connection-harms-the-server.md).

**Cost.** Forged SYNs can hold 32 connections to the server, and one can make a drain last until its timeout.
With more than 32 overdue handshakes of unvalidated openers, the oldest still fail if the server stops listening before their ACKs arrive (`late_final_ack_behind_32_later_ones_is_reset_without_a_listener`). That is a limit: Linux also resets a final ACK whose listener has closed.

**Tests.** `late_final_ack_needs_no_listener_at_the_server`, `drain_waits_for_a_late_final_ack`, and for what must not change, `late_final_ack_reconnects_to_a_server_that_has_closed_its_idle_socket` and `unanswered_handshakes_keep_at_most_32_connections_to_the_server`.

**Why the rest has no fix.** Let 33 plain SYNs be answered, and all final ACKs be late. Whichever is real, the backend has seen the same packets, and a plain client can prove its address only by that ACK.
So either forged SYNs hold any number of connections, or the real one may be released. One unused connection can also block a server's only worker, so even a higher limit leaves releases.
A released handshake now [waits 10 s for a listener](busy-server-resets-a-late-handshake.md). Only a server that stays away resets it, as Linux resets a final ACK whose listener has closed.

The drain has the same two executions: a client that has vanished, and one whose ACK an outage delays for 29 s. Ending the drain earlier would reset the second. A vanished client of an established connection has always delayed it as long.
`known_issue_drain_ends_early_if_the_client_of_a_handshake_has_vanished` shows the first.

## Status

Neither rest has a fix, by the two pairs of executions above, and the other choice was coded for each. Without the limit of 32, forged SYNs kept their connections, which failed `unanswered_handshakes_keep_at_most_32_connections_to_the_server`.
A drain that dropped overdue handshakes after 2 s ended early, but failed `drain_waits_for_a_late_final_ack`, whose client is established.
