# A closed socket behind a zero window lost its data in an outage

**Found by** an independent model tester. A server wrote 1 MB and closed, its client's window had just closed, and all gateways were down for 116 s, which is less than `user_timeout`. The client got about 110 kB and a reset.

**Cause.** Linux ends a closed socket after `tcp_orphan_retries` unanswered window probes. The agent's [early ACKs](closed-socket-loses-its-data-in-an-outage.md) covered only the retransmission timer.

**Fix.** While the peer's last window is zero and an answer is outstanding, the bridge answers each further probe with that window. The agent's own `user_timeout` still ends the flow.
The [raised limit](closed-socket-loses-its-data-at-a-restart.md) alone passes the reproduction, but applies neither in a container nor if the administrator has set one.

**Cost.** A lookup for each empty segment from the kernel. Linux still ends a closed socket once the interval between its probes has grown to 120 s, even if they are answered.

**Test.** `closed_socket_behind_a_zero_window_keeps_its_data`.
