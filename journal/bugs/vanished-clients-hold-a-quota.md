# Behind `serve`, vanished clients held a source's quota for two hours

**Problem.** A server's keepalives end at the proxy. A device that lost power three times under `connections_per_source = 3` was refused until `keepalive_interval`.

| option | result |
|---|---|
| A keepalive of minutes for plain peers | An unanswered keepalive ends a flow, so a sleeping device would be reset, and every idle device would pay with its battery. |
| Mirroring the server's keepalives | A socket shows them only as a segment count, so each idle connection would be polled. |
| Not counting a flow that leaves a probe unanswered | A client could exceed its limit without bound by staying silent. |
| Probing a source's idle flows when it reaches its limit or is refused (chosen) | It costs nothing below the limit, and at most one probe for each idle flow in 5 s at it. |

The probe is the optional one that NAT devices use: without an answer it is cancelled, and only the peer's RST or denial ends the flow. It is in the agent, so every kind of endpoint has it.
The same device now has its three stale connections reset before it returns, and 3 of 3 new ones work.

**Limit.** A firewall that drops the probe looks like a sleeping device, so that flow counts until `keepalive_interval`.

**Tests.** The module `source_quota`.
