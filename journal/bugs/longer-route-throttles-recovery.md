# A longer route throttled recovery to 25 flows a second

**Found by** an independent model tester. When a backend's round trip rose to 80 ms as a gateway died, flows waited up to 21 s on idle CPUs.

**Cause.** For 30 to 60 s the old baseline made every answer late, and the window shrank to two queries, although the delay did not depend on it.

**Fix.** A worker adopts the round trip as its baseline, and restores its windows, if a window is at its minimum, the round trip is steady and under 250 ms, and 16 misses wait. The last two conditions came from failures. Longest stalls in the model:

| adopts at the smallest window, under 250 ms | overloaded gateways (limit 2 s) | overloaded backends (limit 20 s) |
|---|---|---|
| never | 1.70 s | 8.6 s |
| any answer | 5.48 s | 65.4 s |
| any steady answer | 1.71 s | 22.8 s |
| a steady answer to a query | 1.71 s | 13.5 s |
| **the same, with 16 misses queued** | 1.70 s | 8.6 s |

The second row also had the separate baseline that [slow-server-draws-overload-refusals](slow-server-draws-overload-refusals.md) dropped. On real processes the longest of 4,000 waits is now 1.4 s.

**What remains.** A route that grows beyond 250 ms is still adopted only after 30 to 60 s: one worker of forty cannot tell it from a shared queue.

Test: `longer_route_to_a_backend_does_not_throttle_recovery`.
What remains is `known_issue_route_that_grows_beyond_250_ms_throttles_recovery`, in which 3,000 flows take 7.3 s.
