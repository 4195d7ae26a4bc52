# Forged SYNs filled the limits of real clients

**Found by** three independent model testers. 100 forged SYNs closed a service with `limits.connections = 100` for 241 s, and a backend with `max_flows = 100` likewise.
130 s after 3,000 stray SYNs, a backend still answered with cookies, so its stopped server reset half of the new connections that another backend could have served.

**Cause.** A half-open flow lasts twice `user_timeout`, and counted like a connection. Every plain handshake was marked as validated.

**Fix.**
- Heartbeats report only connections and handshakes with a proved address.
- An unvalidated handshake counts against `max_flows` for at most 1 s. While such handshakes fill the rest, openers must answer a cookie.
- A plain handshake leaves the threshold for cookies after 31 s. After a refusal, and until the server accepts again, the threshold is twice as high, so the server is asked first.

| option | verdict |
|---|---|
| Drop a plain handshake after its last SYN-ACK | Its client may be established and cut off, and would be reset by an outage within `user_timeout`. |
| Report handshakes younger than 1 s too | 100 forged SYNs a second would keep the service closed. |
| Limit unvalidated handshakes to half of `max_flows` | They would still take that half. |

**Cost.** A lasting flood of plain SYNs holds up to eight times 1,024 handshakes, and makes agents answer a cookie too. A client that withholds its final ACKs can exceed `connections` by the pending handshakes, and reach twice `max_flows`.
Under a lasting flood, the first client of a server that has just stopped needs a [handover](cookie-binds-a-client-to-a-stopped-server.md).

**Tests.** `forged_syns_take_none_of_a_limit_on_connections`, `overdue_plain_handshakes_force_no_cookies` and `refusing_server_is_asked_before_a_cookie_is_sent`.
