# A lost segment needs two passes through a long queue

Forty downloads of 15 kB started together at 64 kbit/s, behind a queue of 300 to 600 packets. Up to five timed out, where Linux completes all.

**Causes,** from a trace of each failed flow:

1. The first flights fill the queue for 60 s or more, and it drops some segments with their first resends. The answer that shows the loss takes one pass, and the repair another. The flow timed out after 120 s, although ACKs had arrived throughout the second pass.
2. A flow whose last delivery was at the head of that queue never found its path slow, since the built-in TCP counted that timely delivery for ever. Each late ACK then restarted its backoff, and it sent three resends a second.
3. Without SACK, a flow that had lost its whole first flight had no evidence of a slow path at all.

**Fix.** On a slow path, `user_timeout` counts from the peer's last segment, for at most twice its length without progress. A timely delivery counts for 10 s. Without SACK, a repeated ACK counts like an unfilled gap.

Flows that fail, summed over eleven queues from 20 to 1,000 packets, with and without SACK:

| change | 40 flows | 50 | 60 |
|---|---|---|---|
| none | 34 | | |
| only timeouts 1, 2 and 4 repeat the payload | 14 | | |
| only 1 and 2 | 6 | | |
| only the first | 1 | | |
| after TCP's timeout, resends repeat the oldest segment | 20 | | |
| that, at timeouts 1 and 2 only | 4 | | |
| an answer is late after 0.5 s, not 2 | 34 | | |
| the longer timeout | 1 | 18 | |
| and the age of a timely delivery | 0 | 9 | 35 |
| **and repeated ACKs** | 0 | 1 | 1 |

**Wrong guess.** The resends looked like the cause, since they keep the queue full. But fewer of them only moved the band of queue lengths that fails, and would cost most failovers of long requests another round trip.

Forty downloads of 50 kB behind 1,000 packets, the former documented limit, now complete in 1.6 times the link's time; 34 timed out before. Of sixty, six still do, against all.
With the first two fixes alone, one of forty starved behind a queue of 20 packets, by twelve losses in a row. So the last resends of a slow path are a quarter of the remaining time apart, as on any path, and no longer half.

**Cost.** A slow path that passes only short datagrams ends its flow after 4 minutes instead of 2. A download without SACK, after an outage on a fast link with 20% loss, takes 3.5 s in the median and 14 s at most, in 200 runs.

**Tests.** `forty_short_downloads_complete_behind_a_queue_that_just_overflows`, `forty_downloads_complete_behind_a_queue_of_over_a_minute` and `slow_path_ends_its_flow_a_user_timeout_after_the_last_answer_or_two_without_progress`.
