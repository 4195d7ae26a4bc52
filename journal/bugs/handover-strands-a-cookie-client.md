# A handover left a client with a SYN cookie established at no backend

**Found by** an independent model tester, on real processes, as a regression of the [handover](cookie-binds-a-client-to-a-stopped-server.md). Before that, these clients were reset.

| trigger, during a SYN flood | clients that hung, of 100 | cause | fix |
|---|---|---|---|
| A server refuses, and the gateways are of 0.3.0 | 26 | They skip `CookieReject`. The backend's probe should draw a reset, but a gateway that has just started, as in an upgrade, resets no plain flow. | A backend resets the client itself while any ready gateway's `HeartbeatAck` has the form of 0.3.0. |
| The same, and the next backend is of 0.3.0 | 18 | It skips `CookieSyn`. | The gateway resets the client if that backend's heartbeat has the form of 0.3.0. |
| One of three gateways dies while the clients wait for full accept queues | 58, and 52 with `anycast` | The second backend answered queries with `Uncertain`, so it got no segment through a gateway that had missed the handover. Its `CookieReject` went to the dead gateway, or to one that knew another holder and dropped it. | It answers `Held`, and sends the frame to the gateway that delivered the client's last segment. |

With `Held` alone, 1 to 3 clients still hung: a backend diverts its replies to another gateway after repeated SYNs, and a waiting client's segments count as such.
A backend that cannot hand a client over now always resets it. It had only removed the flow of a busy server.

**Cost.** No client is handed over until every gateway is upgraded. A handover is still sent once: if its datagram is lost, a client that sends nothing waits, as it did if the reset was lost.

**Tests.** `client_with_a_cookie_is_reset_at_once_behind_a_gateway_of_an_earlier_release`, `client_with_a_cookie_is_reset_if_the_next_backend_is_of_an_earlier_release` and `client_with_a_cookie_keeps_waiting_for_busy_servers_after_its_gateway_dies`.
