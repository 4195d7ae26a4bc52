# Tail probes kept a gap from ever being repaired

**Found by** the `tcp` fuzz target, within 45 s. It requires every transfer to finish once the link heals. One had sent the same last segment 2,500 times, and none of the first seven that were missing.

**Root cause.** A probe repeats the newest missing segment. A receiver at its memory limit drops data far beyond a gap, and answers with an ACK that reports nothing new. That ACK
triggers the next probe. The probe in flight filled the congestion window of one segment, so the timeout's retransmission of the oldest segment never went out.

**Fix.** If the peer has answered since the last probe without taking it, the probe is the oldest segment, which a receiver can always store. A path that is merely silent still gets the newest one.
