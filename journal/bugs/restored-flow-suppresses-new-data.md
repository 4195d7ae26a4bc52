# A restored half-closed flow dropped all its new data

**Found by** an independent model tester's load check. Behind the host's NAT, 8 to 10 of 32 half-closed connections delivered nothing after a restart, and got no reset.

**Cause.** The tracking entry was in TIME_WAIT, so the agent did not ask the socket for its numbers, and probed with zeros. The peer's firewall dropped half of those probes. Their resends then suppressed TCP's retransmissions, and half of all new data compared as older than zero.

**Fix.** Nothing is suppressed while the numbers are provisional, and no probe is sent while they are unknown. Such a socket is asked with an old ACK, since a SYN would replace its tracking entry.

**Test.** `first_data_of_a_restored_flow_is_no_retransmission`.
