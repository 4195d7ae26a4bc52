# A closed socket whose backoff is ended near its limit loses its data earlier (open)

**Found by** the author of [the fix that causes it](one-retransmission-loses-a-closed-sockets-data.md), and reproduced by an independent model tester.

**How it shows.** A server behind a port redirect, with `tcp_orphan_retries=4` and a base timeout of 2.5 s, wrote 20 kB and closed in an outage of 12.5 s. Its new agent first saw the retransmission after 7.5 s.
The client got 1,153 bytes and a reset. It got every byte with 0.3.0, and with a base timeout of 1.8 s.

**Cause.** Linux compares the time since the first retransmission with its limit only at a timeout. The agent's ICMP errors move the next timeout from 17.5 s to 10 s. Both are past the limit, so the socket ends at the earlier one.

**Why the fix stays.** This needs a retransmission within one base timeout of the limit: with Linux's minimum timeout and a container's limit, about 0.2 s of 102 s. The former bug needed only that the retransmission was the socket's last.
No repair was attempted. The agent cannot query this socket, so it does not know how near the limit is.

**Test.** `known_issue_closed_socket_keeps_its_data_if_a_new_agent_sees_a_retransmission_near_the_limit`.
