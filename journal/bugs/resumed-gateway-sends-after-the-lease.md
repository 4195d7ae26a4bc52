# A resumed gateway sent to an address whose lease had ended

**Found by** an independent model tester. After a pause of 5 s, 102 to 363 datagrams with segments reached a crashed backend's address, in 5 of 8 attempts.

**Root cause.** A worker checks leases as it fills its outbox, and sent the outbox of an interrupted turn with no further check.

**Fix.** Every worker now has the [deadline](paused-gateway-sends-stale-plain-segments.md) that fails a turn's sends after a pause of 2 s. Only a gateway with `[plain]` also discards its queued input.

**Cost.** An idle worker wakes every 2 s. A shorter pause can still deliver a batch up to that long after a lease has ended.

Test: `resumed_gateway_sends_no_segment_to_an_address_whose_lease_has_ended`. It depends on where the pause falls; with four gateways it failed in one of three runs without the fix, so it now pauses eight.
