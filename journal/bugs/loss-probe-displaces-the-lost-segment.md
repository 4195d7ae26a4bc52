# A loss probe's answer displaced the segment that it had shown to be lost

**Found by** an independent model tester, in a capture of TUN agents on a link that loses a tenth of its packets. After an outage of 10 s, one flow had no progress until the next outage had ended, 32 s later.

**Cause.** The agent kept only the kernel's last segment. That was the retransmission of a gap, and its [loss probe](slow-path-crawls-after-a-lost-flight.md) arrived. The SACK made the kernel send new data, which replaced the kept segment before the agent could repeat it whole.
From then on the agent repeated what the peer had, and the kernel waited for a timeout that the outage had raised. A whole resend in place of the probe would have filled the gap.

**Fix.** The agent also keeps the segment with the peer's next expected byte when a later one replaces it, and repeats that one while the peer reports a gap.

**Cost.** A second segment of memory for each flow with data in flight.

Later gaps still stalled, until the agent [kept more segments](tun-resend-fills-no-gap.md).

**Test.** `resend_fills_a_reported_gap_although_the_kernel_has_sent_more`.
