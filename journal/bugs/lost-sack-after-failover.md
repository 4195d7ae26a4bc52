# A lost SACK stalled a failover

**Found by** the second run of a million seeds. Seed 419955 missed P4 by 65 ms.

**Cause.** Two segments died with a gateway. The loss probe repeated the newer one, and its SACK went to the dead gateway. The agent repeated
that ACK through a live one, but an agent's ACK has no SACK blocks, so the sender learned nothing and waited for a backed-off timeout.

**Fix.** With at most two segments in flight, the probe is the oldest one, whose ACK is cumulative.

That change made seed 22178 miss P4 by 123 ms. A backend got the first segment after a silence through a starting gateway, and answered through its
own, which was dead. An acceptor now follows a gateway that is not ready if the segment ends a silence.

Seed 213340 then reset a flow 1.1 s after P5's deadline: a device waited 4.3 s to repeat one segment. The first guess was that the end of an overload should bring
backed-off resends forward. That was built, changed nothing for this seed, and was dropped. The cause was that a host that had backed off left its first two resends to TCP
even on a slow path, where TCP's timeout is several seconds. It now skips them only on a fast path.
