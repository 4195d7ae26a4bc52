# A short request to a server that defers its accept shortened the tracking entry

**Found by** an independent model tester, with no fault. A server behind a port redirect used `TCP_DEFER_ACCEPT`, and its clients sent 4 bytes. After 305 idle seconds, 8 of 8 pushes were lost.
A full accept queue at the handshake had the same effect on up to 17 of 40 flows. 0.3.0 does not have the bug.

**Cause.** [The empty segment that ends the deferral](restart-resets-unaccepted-connections.md) was 8 sequence numbers ahead. Connection tracking took those for unacknowledged data until the client had sent 8 bytes, and kept the entry for 300 s instead of 5 days.

**Fix.** The segment is now 4 ahead, the least that cannot validate a SYN cookie. If [such a flow](entry-refresh-shortens-a-clients-nat-entry.md) has received only 1 to 3 bytes, it gets an old ACK at each check, once a minute, which refreshes its entry.
With that timeout lowered to 5 s, the reproductions lost 0 of 8 and 0 of 40 pushes.

**Rejected.** Ending the deferral with the data itself would again reset such a flow if the agent is killed before the socket has answered.

**Cost.** The socket's answer sends the peer of such a flow one ACK a minute. Its entry still expires if no agent runs for 4 to 5 minutes, or if that timeout is set below a minute.

**Test.** `short_request_to_a_server_that_defers_accept_keeps_its_nat_entry`.
