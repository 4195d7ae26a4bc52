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
With more than 32 overdue handshakes of unvalidated openers, the oldest still fail if the server stops listening before their ACKs arrive (`known_issue_late_final_ack_behind_32_later_ones_needs_a_listener`).

**Tests.** `late_final_ack_needs_no_listener_at_the_server`, `drain_waits_for_a_late_final_ack`, and for what must not change, `late_final_ack_reconnects_to_a_server_that_has_closed_its_idle_socket` and `unanswered_handshakes_keep_at_most_32_connections_to_the_server`.
