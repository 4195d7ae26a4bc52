# A loss probe made a busy plain server reset the connection

**Found by** an independent model tester. A server had answered with a SYN cookie, and its accept queue was full for 6 s. A request of one segment from a TUN agent or `connect` was reset after about 1 s. A plain Linux client beside it was served.

**Cause.** Such a server resets any segment that does not [directly follow the SYN](cookie-server-lacks-the-final-ack.md), and a [loss probe](slow-path-crawls-after-a-lost-flight.md) is a segment's last byte. The exemption for this case tested a flag that plain flows do not set.

**Fix.** A flow sends no loss probe while it still repeats the final ACK, that is, until the server has sent a segment.

**Cost.** The resends before that are whole segments.

**Test.** `resends_of_one_segment_to_a_busy_server_directly_follow_the_syn`.
