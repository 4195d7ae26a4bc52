# Resends filled a slow link until its flows timed out

**Found by** an independent model tester. Ten downloads of 50 kB over 64 kbit/s, behind Linux's default queue of 1,000 packets: plain TCP finished in 70 to 112 s, and Pumice finished none in 250 s.

**Cause.** There were two, and the first guess named only one.

1. No timeout of the agent exceeded a second, and the ACK that a needless resend drew restarted its backoff. Ten flows resent faster than the link drained.
2. The built-in TCP collapsed by itself, with the agent's resends switched off. A needless timeout repeats the whole flight, which voids every round-trip sample and so causes the next.

**Fix.** The peer's ACKs are the evidence. One that repeats the last acknowledgment, reports no gap and arrives after 2 s without progress answers a needless resend: the path works, and its queue is longer than that.
The flow's timeouts become twice its silence, and the agent drops TCP's retransmissions until a SACK shows a gap. A TCP that goes back over its flight then costs the link nothing, so neither the built-in TCP nor the TUN bridge changed.

Duration over the link's time for the payload alone, for downloads in the simulator. A dash is a timeout.

| kbit/s, flows, bytes | before | TCP alone | longer timeouts | and better samples and fewer probes in TCP | **longer timeouts, and TCP's dropped** |
|---|---|---|---|---|---|
| 64, 10, 50,000 | - | 4.6 | 5.2 | 3.7 | 2.0 |
| 64, 10, 500,000 | - | - | - | 2.8 | 1.2 |
| 256, 40, 50,000 | 11.6 | 6.7 | 6.7 | 3.1 | 1.9 |
| 10, 1, 30,000 | 9.0 | 3.6 | 7.1 | 1.4 | 2.4 |
| 64, 100, 20 messages of 1,000 | - | - | - | - | 1.7 |

**What else failed.**

- Letting TCP's retransmissions pass after the first slow timeout brought the collapse back. They now pass after half of `user_timeout`, for a peer that drops what follows a gap and so reports none.
- Evidence after 1 s of silence misjudged networks that delay a fifth of their datagrams by 1.4 s: 2 of 40,000 seeds missed the 2 s. Demanding three or five such ACKs instead lost the last row.
- Two more of 40,000 seeds missed it after a plain outage: the peer's agent repeats its last ACK without SACK blocks. The evidence now counts only if the flow's last sample was late, as the original of any needless resend was, and the peer has sent no gap since. Demanding that it took over a second lost the first row.
- The simulator's plain peers run the agent too. They dropped their own retransmissions and had no resends, until they were exempted.

**Cost.** The evidence takes one round trip, in which each flow still resends about 20 segments: on real processes the ten downloads took 123 s against 68 s. A flow on a slow path leaves a dead gateway only after its longer timeout, unless the host suspects that gateway first.
Without SACK a repeated ACK may mean a loss, so such flows behave as before. A queue longer than `user_timeout` still ends flows: 40 flows of 50 kB at 64 kbit/s do.

Tests: the module `congestion::slow_link`.

## The first round trip

The resends before that evidence could themselves lengthen the queue beyond `user_timeout`: 40 downloads of 15 kB at 64 kbit/s timed out. There were two sources.

1. Each flow repeated a full segment at every timeout. Most resends are now [loss probes](slow-path-crawls-after-a-lost-flight.md) of one byte.
2. That alone did not pass the test. The first late ACK ended the suppression of TCP's retransmissions, and TCP, which had timed out meanwhile, repeated its whole flight. After a partial ACK that took over 2 s and reports no gap, those retransmissions are now cut to loss probes too.
   Dropping them would cost a timeout wherever the silence was an outage. Cutting them costs a round trip.

The table's rows are now 1.4, 1.1, 1.4, 2.2 and 1.5. With shorter queues and random loss, for downloads of 100 kB:

| queue in packets, loss | 64 kbit/s, 10 flows: before | after | 256 kbit/s, 40 flows: before | after |
|---|---|---|---|---|
| 20, none | 1.9 | 1.7 | 1.3 | 1.3 |
| 100, none | - | 1.5 | 1.9 | 1.8 |
| 300, 2% | 2.2 | 1.5 | - | 1.6 |
| 300, 10% | - | 2.2 | - | 1.9 |

Forty messages of 1,000 bytes in flight behind a queue of 20 packets became slower: 1.9 for 1.5.
Forty transfers of 50 kB at 64 kbit/s timed out in all 12 cases of queue, loss and direction before, and still do in 8. The built-in TCP without any resend of the agent times out in all 12: at 200 bytes a second for each flow, two losses in a row outlast `user_timeout`.
`known_issue_forty_downloads_complete_on_a_slow_link_whose_queue_overflows` shows the case with a queue of 100 packets and no random loss.

Tests: `first_resends_of_many_flows_keep_a_slow_queue_within_user_timeout` and `slow_link_that_loses_datagrams_carries_mostly_payload`.
