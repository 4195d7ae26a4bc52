# An outage stranded the end of a response

**Found by** an independent model tester. The first 3 kB of a response arrived but their ACK did not, and the next 50 kB were lost. After an outage of 65 s, half of 24 connections were reset, two minutes after the gateways had returned.

**Cause.** The first ACK makes Linux undo its timeouts and take the outage for a round trip. Its retransmission had replaced the agent's copy of the highest segment, so no loss probe was left.
The [earlier fix](tun-resend-fills-no-gap.md) made it worse: it resent up to 32 KiB that Linux had sent only once. Karn's rule does not cover those, so each ACK sampled the outage again and restarted the timer.

**Fix.**

- The agent keeps the highest segment apart, and repeats it until the peer reports it. RACK then retransmits the rest at once.
- Besides that, it repeats only Linux's own retransmissions.
- While no such segment has the peer's next byte, as without SACK, the peer's answers restart `user_timeout`.

First transmissions are still kept, although the plan was to delete them. An aborted socket retransmits nothing, and `reset_does_not_overtake_lost_data` needs them.

| build | outage of 8 s | 65 s | 110 s |
|---|---|---|---|
| 0.4.0 (the tester's runs) | 9 or 10 of 24 late | 11 or 12 reset | not run |
| the highest segment | none late | 6 late, at 18 s | 6 late, at 30 s |
| **also [whole kernel segments](split-segments-lose-responses.md)** | none late | none late, in two runs | none late |

The late flows of the second row waited for the kernel's own loss probe, at a quarter of the outage. A capture showed that the kernel ignored their SACKs.

**Cost.** One more segment for each flow in loss recovery. Forty flows echoed 20 kB on a link without delay that loses a tenth each way, through three outages of 10 s:

| build | exchanges in each run | 99th percentile | slowest, counted from the end of its outage |
|---|---|---|---|
| 0.4.0 | 15,637, 15,342, 15,625 | 1.25 to 1.36 s | 10.2, 19.2 and 16.2 s |
| this fix | 16,462, 16,257, 15,163 | 1.15 to 1.24 s | 10.7, 22.2 and 14.6 s |

The earlier measurement had a round trip of 100 ms, which was not repeated.

**Tests.** `lost_end_of_a_response_needs_no_timeout_after_an_outage`, `flow_with_an_answering_peer_waits_for_the_kernels_timeout_beyond_its_own` and the property `resends_repeat_only_the_highest_segment_and_the_kernels_retransmissions`.
