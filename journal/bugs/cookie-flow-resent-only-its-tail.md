# An IPv6 flow that was accepted by SYN cookie resent only the tail of a segment

**Found by** an independent model tester. After an outage of 37 s with a `user_timeout` of 50 s, the flow was reset although ACKs passed again.

**Root cause.** The cookie raises the kernel's MSS to 1,220, so the bridge splits each segment, and kept only the last part for resends. Linux ignores a SACK for part of a
segment, and its own timer had backed off beyond the deadline.

**Fix.** The bridge keeps all of an IPv6 packet of up to 1,220 bytes, and resends the first part that the peer has not acknowledged.

**Not used.** Keeping only the first part would leave the rest to the same timer.

**Cost.** Such a packet needs one resend timeout for each part.

**Test.** `ipv6_segment_that_exceeds_the_path_is_resent_whole`.
