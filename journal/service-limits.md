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

## Outbound flows

`[outbound_limits]` uses the same limiter. The outside server counts a host's connections, because it arbitrates their ports and sees them end. It gets a keyed hash of the host, never its address.
A limit for each route was the first plan, but egress rules would have needed their own, and a host is greedy whatever it connects to. No total is offered: outside servers send no heartbeats.

No limit is set by default. A share of the pool would be the natural one, but a cluster whose only client is one proxy must be able to fill the pool, and a gateway cannot know how many hosts will come.
