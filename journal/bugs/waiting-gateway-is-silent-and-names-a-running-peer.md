# A waiting gateway logged nothing, and advised the eviction of a running peer

**Found by** an independent model tester, on real processes. One of two gateways died during the other's restart.

**How it showed.** The restarted gateway answered `/ready` with 200 and logged `Ready`, but opened no flow. Only `pumice status` had the cause.
A replacement for the dead gateway then waited for the restarted one, and `status` told the operator to evict that one, which carried all established flows.

**Cause.** The wait was only a problem in the summary, with one text for silent members and for running peers that wait themselves. Both were rare while [an endpoint ended the wait](stale-endpoint-ends-a-drained-gateways-wait.md).

**Fix.** The monitor logs each change of the wait, and advises an eviction only for gateways that are no members. `/ready` stays 200, because routers must send such a gateway the established flows.

**Test.** `waiting_gateways_log_the_cause_and_advise_no_eviction_of_a_running_peer`.
