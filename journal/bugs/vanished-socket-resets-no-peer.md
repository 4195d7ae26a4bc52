# A socket that vanished left its peer waiting

**Found by** an independent model tester. A server wrote and closed while its agent was down for 112 s. The clients got no data, no end and no reset.

**Cause.** Linux drops a closed socket with unacknowledged data after about 102 s (`tcp_orphan_retries`), and sends nothing. The agent released a flow without a socket in silence, whether or not it had restarted.

**Fix.** It resets the peer, and repeats that until it is confirmed, unless the peer has acknowledged the FIN and so has everything. It does the same if a new socket has taken the tuple. A restored flow takes the state of both FINs from the socket dump.
Only [a running agent can save the data](closed-socket-loses-its-data-in-an-outage.md). Plain TCP loses it likewise.

**Tests.** `peer_is_reset_if_a_closed_socket_has_timed_out_with_its_data`. `new_socket_on_an_old_tuple_gets_a_new_session` had relied on the old peer staying open; it now expects the reset unprompted, and replays a captured segment of the old flow.
