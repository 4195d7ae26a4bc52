# A backend that carried UDP lost closed sockets' responses in an outage

**Found by** an independent model tester, and in a capture of [another bug](outage-strands-the-end-of-a-response.md). With a UDP service beside the TCP one, 20 of 20 closed sockets lost their responses in an outage of 112 s. Every Kubernetes node agent is such a backend.

**Cause.** The agent tells the kernel an MSS of 1,300, so that a SYN cookie does not round it down to 536, and relied on the route's MTU to lower it. For datagrams that MTU is 1,500. The agent then split each segment of 1,288 bytes, and kept only the last 135 for resends.
That part lacks `SND.UNA`, so no early ACK kept the socket. Linux also ignores a SACK for a part of its segment (`tcp_match_skb_to_sack`).

**Fix.** The agent keeps enough of each packet's end to cover the kernel's last segment: 1,300 bytes, or the MSS of the handshake if that is larger. Behind a gap it resends that in parts from the end, so a flow whose segments are not split still needs one resend. This replaces the special case for IPv6 cookies.

Dropping the raised MSS would have left the established connections of an upgrade exposed, and those of a restart with another `path_mtu`.

**A second cause.** A restart from a `path_mtu` of 1,500 back to 1,280 kept the route with the larger MTU, because only the kind of its metric was compared. The value is now compared too.

The tester's three scripts then delivered 20 of 20.

**Cost.** The copy of each packet's end is up to 1,300 bytes or one MSS, instead of its last segment on the wire.

**Tests.** `closed_socket_keeps_its_data_if_the_agent_splits_each_segment`, `lost_end_of_a_response_needs_no_timeout_if_the_agent_splits_each_segment` and `restart_with_another_path_mtu_replaces_the_routes`.
