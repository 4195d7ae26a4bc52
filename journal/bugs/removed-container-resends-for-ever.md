# The flow of a removed container resent for ever

**Found by** an independent model tester. A container wrote 76 kB during an outage of 3 s, and its link was deleted. 271 s later the agent still resent, held the flow and refreshed its tracking entry, and the server had no reset. A plain server and one with an agent fared alike.

**Cause.** Since [the fix of resends](outage-strands-the-end-of-a-response.md), a peer's answers restart `user_timeout` while only the kernel has its next byte. A translated socket cannot be looked up, so nothing showed that it was gone. Version 0.4.0 resent that first flight itself, and left the flow idle.

**Fix.** The answers restart the timeout only while the socket has sent a segment in the last 140 s, which exceeds Linux's longest retransmission timeout. Both servers were then reset after 241 s.

**Cost.** One comparison for each resend.

**Test.** `retransmission_is_expected_only_until_the_sockets_longest_timeout`.
