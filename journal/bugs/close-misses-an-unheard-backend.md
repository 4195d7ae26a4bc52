# `flows --close` succeeded although a backend's flows survived

**Found by** an independent model tester. The path between one gateway and one backend was down from the backend's start. Through that gateway, `--close` exited with 0 while 12 to 19 of 60 connections continued, and a dry run printed `FLOWS AT MOST` 41 to 48.

**Cause.** A listing asks the endpoints in the gateway's own directory, and could name only those as silent.

**Fix.** `Inspector::may_lack_endpoints` combines the evidence that the gateway already has: its start, a peer with more leases, an endpoint that hears an unheard gateway, and with `[plain]` a peer's other digest. The page and the dry run report it, the commands warn, and `--close` exits with 1.
Directories differ briefly whenever an endpoint joins, so a listing waits up to 4 s for agreement. Waiting a whole lease after every start was rejected, since UDP flows without affinity last only 5 s.

Asking through a peer was not built. It would close these flows, but needs new frames, and the warning would still be needed for peers of 0.4.0 and for endpoints that no reachable peer hears.

Without `[plain]` there is no digest, so two gateways that hear equally many, but different, endpoints show no such evidence.

**Cost.** A listing at a gateway that lacks an endpoint takes 4 s longer.

**Test.** `gateway_that_has_never_heard_a_backend_does_not_report_success`.
