# Duplicated ACKs started an ACK storm between two TUN agents

**Found by** an independent model tester. On a network that duplicated every datagram, 740 small exchanges took 1.9 million packets, and 377,254 more followed in 3 idle seconds. With a fifth duplicated, they took over 500,000.

**Cause.** The [fix for expiring tracking entries](keepalives-expire-tracking-entries.md) made the socket answer a repeated pure ACK with a pure ACK. It assumed that two agents cannot loop, since each such ACK needs two received ones.
But N equal ACKs in one batch drew N − 1 answers, and the network could double each.

**Fix.** Connection tracking counts only segments that equal the previous one, window included. So the bridge writes a copy of the repeated ACK with another window just before it. The socket answers neither, and nothing is sent to the peer.
Only a repeated probe, which has an old sequence number, still draws an ACK, and no agent answers that ACK. A rate limit would have bounded the storm, but would have left the entry's short timeout in place after a burst.

The same exchanges now take 4,035 and 2,566 packets, and none follows.

**Cost.** One more packet on the device for each repeated ACK of an idle flow.

**Test.** `duplicated_acks_start_no_ack_storm`.
