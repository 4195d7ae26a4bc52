# Endpoints exited for harmless reasons, and stayed down

**Found by** starting `pumice connect` before DNS worked, as in a boot, and by a log rotation that sent SIGHUP to every `pumice` process.

**Cause.** A gateway name without an address was a start-up error, although a gateway that did not answer was not. SIGHUP had its default action.
The units restarted only after a crash, because a fenced process exited with the same status as any other failure, and its restart would fence its successor.

**Fix.** Lookups are retried after 250 ms, doubling to 4 s while no name has an address. The socket is then bound for both IP versions, since the gateways' is unknown. SIGHUP is logged and ignored.
A fenced or revoked process exits with 3, and the units restart after every failure but that and a bad setting.
Tests: `proxy_waits_for_its_gateway_name_to_resolve`, `sighup_ends_no_connection`.
