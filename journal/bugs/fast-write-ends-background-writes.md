# One fast write ended the flow log's background writes

**Found by** an independent model tester, in the code. It was not reproduced on real processes.

**Cause.** Only the latest write decided whether the next one ran in the background, so each stall of a disk with intermittent stalls blocked the worker again.

**Fix.** Writes stay in the background for 60 s after a slow one. The first stall after a longer calm still blocks the worker.

**Cost.** In that minute a SYN-ACK waits for the worker's poll of the write, every 10 ms.

**Test.** `one_fast_write_does_not_end_background_writes`.
