# After an outage, a TUN flow waited for a quarter of its length

**Found by** an independent model tester. All gateways died while the ACK of a request's first part was delayed, and the client wrote more. After an outage of 28 s the rest arrived 6.9 s late, although no link lost anything.

**Cause.** The kernel's last segment was a retransmission of the first part, so its ACK left the agent nothing to resend. The kernel took the outage for a round trip, and waited for its probe timeout.

**Fix.** The agent [keeps earlier segments](tun-resend-fills-no-gap.md), and resends a lost tail from them. The same 12 flows now finish within 0.1 s.

**Test.** `resend_repeats_a_lost_tail_after_the_ack_of_a_retransmission`.
