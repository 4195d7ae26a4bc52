# Limits on connections without shared state

**Problem.** HAProxy limits a source's connections with a table that sees every open and close. A gateway sees only some of them, and may die between the two.

| limit | counted by | why |
|---|---|---|
| a service's connections | gateways, from heartbeats | Backends already report them, and the sum survives any gateway. It lags by a heartbeat. |
| a source's connections | each backend | Only the backend knows when a connection ends. The gateway passes the limit along with the SYN. |
| rates | each gateway | A rate forgets within a second, so a gateway's death loses little. Sources share a fixed table, so spoofed ones cannot grow it. |

A table shared between gateways would give exact cluster-wide limits, and is the replication that Pumice exists to avoid.

**Wrong guess.** Half-open flows were first counted apart, so that spoofed SYNs could not lock a source out for long. An honest burst then got twice the limit, since all its SYNs arrived before
the first ACK. Handshakes younger than 1 s now count toward the limit. A client that withholds its ACKs for longer can still reach twice the limit.
