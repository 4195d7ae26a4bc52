# Queries waited behind other flows' lost ones

**Found by** the simulator, in seeds 4043076811, 170447719 and 4050704163. A flow that had lost no packet waited 2.6 to 3.1 s for its recovery.

**Cause.** The timeouts of lost queries shrank the holder's window to two. Each lost query then kept its slot until a retry was answered, and retries were up to 0.8 s apart, because their samples had inflated the smoothed round trip. Every other miss of that holder waited in the queue.

**Fix.** Once a holder's misses have waited long enough for `Queued` (200 ms, or 100 ms for its own segments), it may have 16 queries unanswered.

**Cost.** A slow holder can get 16 queries from each worker in place of two, after that delay. The worker's shared window still limits their sum.

Test: `lost_queries_of_other_flows_do_not_delay_a_recovery`.
