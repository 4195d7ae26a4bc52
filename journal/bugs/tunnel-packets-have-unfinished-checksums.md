# A kernel tunnel's packets left with unfinished checksums

**Found by** an independent model tester. Of 40 datagrams in a VXLAN through an egress rule, none arrived.

**Cause.** The device advertises `TUN_F_CSUM`, with which Linux leaves it a checksum at any offset. For a tunnel that is the innermost one, and the outer checksum assumes that it has been finished. The agent discarded the offsets, and finished only the outer transport's.

**Fix.** `TunQueue::read_packet` finishes any checksum that does not start directly after the IP header. All 40 then arrived.

**Cost.** One comparison for each packet from the kernel, and one pass over a tunnel's packet.

**Test.** `kernel_tunnel_carries_packets_with_valid_checksums`.
