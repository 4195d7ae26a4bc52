# A slow flow log stalls the flows of a draining gateway

**Found by** an independent model tester, as a cost of [writing a slow log before the exit](stop-loses-the-records-of-a-slow-log.md). **Open.**

**How it shows.** Routers kept sending to a draining gateway whose `fdatasync` took 6 s, while new connections arrived. An established flow had no echo for the last 8 s of a 20 s drain.
Its longest stall was 0.1 s before that change, and the whole drain in version 0.3.0.

**Cause.** After half of `drain_timeout`, a worker writes its log itself, so that the exit loses no record. It forwards nothing during a write.

**Test.** `known_issue_slow_log_delays_no_established_flow_during_a_drain` shows that the worker's turn waits for the write. Only the reproduction script has run the drain with real processes.

## Status

No fix was tried. Background writes until the exit would lose records again, which is worse than a stall that ends with the drain. A fix must keep them in the background, and stop the creation of records before the last write.
