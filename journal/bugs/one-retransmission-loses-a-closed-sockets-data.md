# A new agent that saw only one retransmission lost a closed socket's data

**Found by** reading, as the rest of [an earlier fix](closed-socket-loses-its-data-at-a-restart.md), and then reproduced on real processes.

**How it showed.** A server behind a port redirect wrote 20 kB and closed in an outage that outlasted `tcp_orphan_retries`. Its agent was down until just before the socket's last retransmission. The client was reset, in 3 of 3 runs.
With a container's limit of 102 s, that is an agent that is down from before the 13th second until between the 26th and the 51st.

**Cause.** An early ACK keeps the socket, but needs `SND.UNA`. The socket cannot be queried, the peer is silent, and the slot had no bytes yet. Only the second retransmission of one segment shows that number, and the socket ended instead of sending it.

**Fix.** If a restored socket's first content is a retransmission, the agent answers with the ICMP errors that end its backoff, and quotes that segment. Linux acts on them only if it starts at `SND.UNA`, so a wrong guess discards no data.
The next retransmission follows after the base timeout. The response then arrived in 13 of 13 runs.

Acknowledging a byte of the first retransmission was rejected. It may be a tail loss probe, and the ACK would then discard every earlier byte.

**Cost.** Up to 17 ICMP errors to the local kernel for each such socket, and one flag test for each packet from the kernel.
If that retransmission precedes the limit by less than the base timeout, the socket now ends at the limit. It used to last until its next long timeout, and survived an outage that ended before that: see [the later fix](ended-backoff-ends-a-closed-socket-early.md), which avoids the errors in most cases.

**Test.** `closed_socket_behind_the_hosts_nat_keeps_its_data_if_a_new_agent_sees_one_retransmission`.
