# One lost ACK left a plain peer's NAT entry with the short timeout

**Found by** the author of the [ACK that follows duplicate ACKs](duplicate-acks-expire-a-plain-peers-nat-entry.md), and reproduced by an independent model tester. A plain client behind a Linux NAT repeated an ACK four times, and the path to it dropped packets from 1 to 5 s later.
Its entry kept the timeout of 300 s, with `serve` and with a TUN agent.

**Cause.** The refresh ACK was sent once, and no TCP answers it.

**Fix.** It is sent after 3, 6 and 9 idle seconds. Each repeat lowers the window field by 1 more, but not to 0, so that the repeats form no run of their own. Any segment of the flow cancels the rest.

A flow that has received a FIN gets only the first, unless its TUN agent has restarted since. With `tcp_fin_timeout=2`, clients that had closed their sockets answered even that one with an RST. Their servers, which read 8 s late, still received every upload and its end.

With the fix, the first case left the timeout of 5 days with both transports.

**Cost.** Two more packets after an active period that had duplicate ACKs or window updates. If all three are lost, the short timeout stays, as it does with Linux alone.

**Tests.** `different_ack_arrives_after_two_are_lost`, `later_segment_cancels_the_remaining_acks` and `ack_is_not_repeated_after_the_fin_of_the_peer`. Two tests that required exactly one ACK now require exactly three.
