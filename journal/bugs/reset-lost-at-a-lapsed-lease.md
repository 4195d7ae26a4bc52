# Under ECMP, a reset could not pass a lapsed lease

**Found by** the simulator (seeds 31059, 81708 and 83361, then 137641 and 270015), with a gateway that can hear an inside endpoint
but cannot send to it. Data took the relay, but P5's reset came only at `user_timeout`. A flow that had closed cleanly, and
lacked only its last ACK, timed out (P1).

**Cause.** Two paths had no relay. A `Deny` is sent to the gateway that delivered the segment, so it has no ANYCAST flag, and
that gateway dropped it when the other end was out of lease. And after a holder denied a *query*, the gateway sent its `Reset` to
the lapsed sender without a tag, which an inside endpoint ignores.

**Fix.** A gateway relays a denial whose peer is out of lease. It does not try to reset an inside sender that has no lease: it
relays the packet, or answers `Unreachable`. Test: `reset_is_relayed_around_a_lapsed_lease`.
