# The agent's keepalives expired the host's tracking entry

**Found by** an independent model tester. With no fault, idle flows behind the host's NAT or firewall died after the third or fourth keepalive, which is 6 to 8 hours by default.

**Cause.** The agent builds its probes itself, so connection tracking saw only the answers: identical ACKs in one direction. It counted three retransmissions, and cut the entry's timeout from five days to 300 s.

**Fix.** When an empty segment repeats the previous one and the socket has sent nothing between them, the bridge first writes a copy with another window. That resets the count.
The first fix made the socket send an ACK instead, which [started ACK storms](duplicated-acks-start-an-ack-storm.md).
Hiding the answers from the kernel would have let the entry expire after five days.

**Cost.** One more packet on the device for each repeated answer.

**Test.** `answers_to_keepalives_do_not_expire_the_hosts_nat_entries`.
