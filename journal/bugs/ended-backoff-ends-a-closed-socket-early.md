# A closed socket whose backoff was ended near its limit lost its data earlier

**Found by** the author of [the fix that caused it](one-retransmission-loses-a-closed-sockets-data.md), and reproduced by an independent model tester.

**How it showed.** A server behind a port redirect, with `tcp_orphan_retries=4` and a base timeout of 2.5 s, wrote 20 kB and closed in an outage of 12.5 s. Its new agent first saw the retransmission after 7.5 s.
The client got 1,153 bytes and a reset. It got every byte with 0.3.0, and with a base timeout of 1.8 s.

**Cause.** Linux compares the time since the first retransmission with its limit only at a timeout. The agent's ICMP errors moved the next timeout from 17.5 s to 10 s. Both are past the limit, so the socket ended at the earlier one.

**Fix.** The errors only served to learn whether the segment starts at `SND.UNA`. The agent now infers that without them, by excluding the other causes of a retransmission:

| cause | excluded because |
|---|---|
| a loss probe | it ends at `SND.NXT` |
| an ACK, or RACK's timer after one | the kernel has had none for 1 s, since the restart |

It saves the segment's first bytes at once. The first early ACK waits for a quarter of the limit, so that a peer behind a very slow link can still show another `SND.UNA`. No final timeout comes that soon.

**Cost.** The inference is wrong if RACK's reordering window exceeds 1 s, and the peer then stays silent for 25 s. The early ACK would discard bytes that the peer lacks, and the flow would time out.
That window is normally a quarter of the minimum RTT. The bound was 2 s at first, which left out the reproduction, a restart 1.7 s before the retransmission. Either value is a judgment, not a measurement.

**Tests.** `closed_socket_keeps_its_data_if_a_new_agent_sees_a_retransmission_near_the_limit` and `closed_socket_with_one_segment_in_flight_keeps_its_data_near_the_limit`.

Both the errors and the inference [are gone](../tun-socket-evidence.md).
