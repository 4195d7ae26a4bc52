# A full buffer budget stalled a Linux sender after the reader had resumed

**Found by** an independent model tester. Ten plain clients uploaded to a `serve` near `max_buffer_bytes`, whose server paused for 60 s. The uploads continued 47 to 51 s after the server did.

**Cause.** The window advertises 4 MiB, and the stack drops what the budget does not allow. Linux retransmits the first dropped segment with a doubling timeout, and counts it as in flight.
With a congestion window of one segment, the later window update lets it send nothing.

**Fix.** The stack keeps that one segment, charged to the budget, and stores it at the next read. Its acknowledgment restarts the sender.

| rejected option | reason |
|---|---|
| Advertise only what the budget allows now | Windows that idle flows got earlier still add up to more. |
| Acknowledge one withheld byte | Linux needs the whole segment acknowledged to send again. |
| Keep the segment outside the budget | It would break the documented bound on memory. |

So the stall remains when not even one segment fits, which takes about `max_buffer_bytes` / 16 KiB stalled flows (`known_issue_spent_budget_keeps_no_truncated_segment`).

**Test.** `segment_that_found_the_buffer_full_is_stored_at_the_next_read`.
