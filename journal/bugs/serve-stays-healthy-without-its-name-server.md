# `serve` stayed healthy without its name server, and took no connection

**Found by** an independent model tester, in the fix for [host faults](host-faults-fail-a-health-check.md). Version 0.4.0 did not have it.

**How it showed.** Two backends had `--to NAME:PORT` and a health check, and the name server of one fell silent. From 15 s later on, 78 of 150 new connections still waited up to 10 s before the other backend took them.

**Cause.** Checks continue at the name's last addresses, but each new connection needs a lookup.

| option | slow connections of 150 |
|---|---|
| A lookup after each new connection, whose failure makes the backend unhealthy | 31, since the first ones wait for that lookup too |
| **A lookup every 2 s, whose failure makes the backend unhealthy** | 0, in each of two runs |
| Connect to the last addresses | Not built: a removed container's address may belong to another server. |

That state resets no connection, whatever `--on-unhealthy` says.

**The same mistake elsewhere.** A TUN agent that restarted during the outage had no last addresses, so its check failed and reset every connection. A check that has never had an address now makes the backend unhealthy, and resets nothing.

**Cost.** One lookup every 2 s for a name other than `localhost`, also without a health check. A silent name server is noticed after up to 12 s.

**Tests.** `serve_is_unhealthy_but_resets_nothing_while_its_servers_name_is_not_resolved` and `agent_that_restarts_while_its_checks_name_is_not_resolved_resets_nothing`.
