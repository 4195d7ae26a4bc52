# Data without timestamps was dropped

**Found by** an independent model tester, whose firewall removed the timestamps option toward a plain client. A Linux server worked. A TUN backend took none of the client's data, and the built-in TCP none after 2.5 GiB.

**Cause.** Both took timestamps as agreed once the SYN-ACK had them, and dropped data without any, which could be from before a wrap. This client never saw the option, and so sent none.

**Fix.** The rule applies once the peer has sent timestamps after the handshake. Such a flow has the protection of any other plain flow without timestamps.

**Tests.** `client_works_if_a_middlebox_removes_the_timestamps_of_the_syn_ack` and `peer_that_has_not_seen_timestamps_in_the_syn_ack_sends_without_a_limit`.
