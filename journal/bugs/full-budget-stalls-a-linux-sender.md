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

That left the stall where not even one segment fits the budget. The segment now has room within the 32 KiB that a flow may always take: once one direction has 16 KiB, the other's minimum is 8 KiB.
My first version gave every receiver 8 KiB. That is less than Linux's initial window, and ten uploads at a spent budget had gaps of up to 4 s instead of 1 s.
Four uploads at a spent budget that had paused for 70 s then still had gaps of up to 20 s, against 37 s before. A capture showed that the ACK of the kept segment echoed its timestamp,
so Linux took the wait for a round trip, and its next loss cost as long. That ACK now has no timestamps, unless it carries data. That alone changed nothing for plain clients, since the agent adds the last option to such segments.
A new ACK now gets an echo of 0 there. In three runs, no gap then exceeded 1 s.

**Cost.** At a spent budget, a flow that fills both directions is slower in the second. A segment of over 8 KiB is still kept only if the budget has room.

**Tests.** `segment_that_found_the_buffer_full_is_stored_at_the_next_read`, `spent_budget_keeps_the_truncated_segment`, `only_a_repeated_ack_gets_the_echo_of_an_earlier_segment` and `truncated_segment_and_two_full_buffers_stay_within_the_minimum_of_their_flow`.
