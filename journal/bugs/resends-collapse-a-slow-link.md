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
- Two more of 40,000 seeds missed it after a plain outage: the peer's agent repeats its last ACK without SACK blocks. The evidence now counts only if the flow's last sample was late, as the original of any needless resend was, and the peer has sent no gap or probe since. Demanding that it took over a second lost the first row.
- The simulator's plain peers run the agent too. They dropped their own retransmissions and had no resends, until they were exempted.

**Cost.** The evidence takes one round trip, in which each flow still resends about 20 segments: on real processes the ten downloads took 123 s against 68 s. A flow on a slow path leaves a dead gateway only after its longer timeout, unless the host suspects that gateway first.
Without SACK a repeated ACK may mean a loss, so such flows behave as before. A queue longer than `user_timeout` still ends flows: 40 flows of 50 kB at 64 kbit/s do.

Tests: the module `congestion::slow_link`.

**Open.** The resends of that first round trip can themselves lengthen the queue beyond `user_timeout`: `known_issue_first_resends_of_many_flows_lengthen_a_slow_queue_beyond_user_timeout`. Empty probes in place of most of them should cut that by two thirds, and were not tried.
