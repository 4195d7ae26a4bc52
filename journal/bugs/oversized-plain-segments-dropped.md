# Gateways dropped legal packets of plain peers

**Found by** independent model testers. A download from an IPv6 server that answered with SYN cookies stalled at 0 bytes: the lowest MSS of such a cookie is 1,220, above the 1,145 that Pumice announces.
With XDP, flows also stalled after `path_mtu` was lowered.

**Root cause.** A worker dropped any packet that did not fit one datagram, and relied on the kernel's ICMP error for the TUN route. No ICMPv6 error can ask for less than 1,280 bytes, and the XDP program's
rings bypass that route.

**Fix.** The worker verifies such a segment and splits it, with the code that the agent uses after "packet too big". Passing it to the kernel would have helped only IPv4.

**Cost.** A copy and two checksums for each oversized segment, which takes a worker even with XDP.

Test: `oversized_segment_of_a_plain_peer_is_split`.
