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

## Beyond 250 ms

A route that grew to 260 ms was still adopted only after 30 to 60 s, and 3,000 flows took 7.3 s. I had taken that for unavoidable, since one worker of forty cannot tell a route from a shared queue by shrinking its window. It can by *growing* it: a queue that matters answers with more delay or with loss.

**Fix.** After 16 steady answers between 250 ms and 1 s, with 16 misses queued, the worker adopts the round trip on trial. Five answers in a row that take half as long again, or more than one in nine, restore the old baseline and the holder's initial window. A holder gets one trial in 30 s, so that trials cannot raise the baseline step by step.

Adoption alone cannot meet 2 s. A window grew by (route + 50 ms) / route in a round trip, which is 1.19 at 260 ms, also for a backend that had always been distant. It now doubles while answers to queries have no queue delay.

On real processes, with a route of 300 ms, the longest of 4,000 waits fell from 58 s to 1.4 s (one run each).

At first any late answer counted against a trial. A jitter of 80 ms then ended it, and recovery took 8.4 s.

**Cost.** Where the delay is a queue, each trial lengthens it for two or three round trips. In the unit test's bottleneck the window goes from 64 to 256 and back. My first version left the grown window to shrink by itself, and reached 553.

**What remains.** A route whose jitter exceeds half of its round trip, or that is longer than 1 s, is adopted only with the baseline's next period.

Tests: `longer_route_to_a_backend_does_not_throttle_recovery`, `route_that_grows_beyond_250_ms_does_not_throttle_recovery`, `longer_route_with_jitter_does_not_throttle_recovery`, `route_of_any_new_length_costs_at_most_seven_round_trips`, `steady_delay_that_grows_with_the_window_is_no_longer_route`.
