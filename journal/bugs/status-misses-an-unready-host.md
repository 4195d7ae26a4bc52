# `status` and the alerts missed gateways that their hosts made unready

**Found by** an independent model tester, on real processes. With forwarding off or the anycast address gone, `/ready` was 503 at every gateway, and no problem was reported.

**Cause.** Only `/ready` checked the host.

**Fix.** The monitor makes the same check each second, and reports `host_not_ready`, which the alert `PumiceProblem` covers.

**Test.** `status_reports_a_host_without_forwarding`.
