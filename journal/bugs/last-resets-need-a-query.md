# The last resets of an endpoint were lost at gateways without their sessions

**Found by** an independent model tester. After a second signal to `serve`, 60 of 60 idle clients got no reset. Their sessions had left the gateways' caches.

**Cause.** A gateway recovers such a session by a query, and the process had exited after sending each reset once.

**Fix.** A second signal now closes the endpoint, which answers queries for another 100 ms.
That does not help a library whose runtime shuts down, which cannot wait. So the resets of an endpoint that has left also carry their flows' backups, and need no query. Those of a device that has migrated still do.

**Cost.** Each such reset grows by its backup.

**Tests.** `second_signal_resets_flows_that_no_gateway_has_cached` and `runtime_shutdown_resets_flows_that_no_gateway_has_cached`.
