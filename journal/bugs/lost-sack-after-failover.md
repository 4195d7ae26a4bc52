# A lost SACK stalled a failover

**Found by** the second run of a million seeds. Seed 419955 missed P4 by 65 ms.

**Cause.** Two segments died with a gateway. The loss probe repeated the newer one, and its SACK went to the dead gateway. The agent repeated
that ACK through a live one, but an agent's ACK has no SACK blocks, so the sender learned nothing and waited for a backed-off timeout.

**Fix.** With at most two segments in flight, the probe is the oldest one, whose ACK is cumulative.

That change made seed 22178 miss P4 by 123 ms. A backend got the first segment after a silence through a starting gateway, and answered through its
own, which was dead. An acceptor now follows a gateway that is not ready if the segment ends a silence.

**Still open.** Seed 213340 resets a flow 1.1 s after P5's deadline. After seconds of long delays the device had backed off for overload. Its segment
at 7.7 s got no answer, and it waited 4.3 s to repeat it, although its probes were answered at once from 7.8 s on. The end of an overload should
bring the pending resends forward. On a host with many flows that needs pacing, and a test on real machines, since this backoff is what limits
[congestion collapse](congestion-collapse.md). The seed is not in the regression list, which holds only seeds that pass.
