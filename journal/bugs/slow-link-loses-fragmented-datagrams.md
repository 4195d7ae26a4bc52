# A slow link loses every long fragmented datagram

**Found by** an independent model tester. At 16 kbit/s, 0 of 3 datagrams of 7,000 bytes reached a service, and all reached a Linux server directly.

**Cause.** A message had to be complete 2 s after its first fragment.

**Fix.** Each new fragment restarts the 2 s, for up to Linux's 30 s in all, and 3 of 3 arrive. A fixed timeout of 30 s was rejected: a datagram that has lost a fragment would wait 15 times as long for its IPv4 identification to repeat, and then be joined with another one's fragments (RFC 4963).

**Cost.** A fragment that arrives later than its predecessor moves one entry of the map of deadlines. The limit on memory is unchanged. A gap of over 2 s between two fragments, as below 6 kbit/s, still loses the datagram.

**Tests.** `fragments_from_a_slow_link_are_reassembled` and `only_new_pieces_prolong_a_message_and_only_up_to_the_limit`.
