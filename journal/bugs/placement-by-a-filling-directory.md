# Restarted gateways used unhealthy backends, and broke source affinity

**Found by** an independent model tester, on real processes. Both gateways restarted together, five times. Up to 503 of about 3,300 connections reached unhealthy backends although one was healthy,
and up to 141 of one client's about 2,000 connections left its backend.

**Root cause.** With no ready peer to copy from, backends register one by one, at their next repeated heartbeat. The gateway placed flows among those that it had so far.

**Fix.** For one heartbeat period after its start or an isolation, a gateway answers `Unreachable` for a service that has source affinity or no healthy backend. Endpoints repeat a heartbeat at least twice in that time.
A complete catch-up from a ready peer ends the wait, if some peer has run for a period. Without that condition, the gateway that became ready first ended the other's wait, and 155 connections still reached unhealthy backends.
Other algorithms may use any healthy backend, so they do not wait.

**Cost.** Those connections wait for up to a period after a restart of every gateway. A gateway without configured `peers` is ready at once, and does not wait.

Test: `restarted_gateways_keep_source_affinity_and_use_no_unhealthy_backend`.
