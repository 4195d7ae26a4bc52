# A restored snapshot ran a replayed request twice

**Found by** an independent model tester. `serve` was restored from a memory snapshot within its lease, and the datagrams of a connection that it had served since were duplicated. The server got the request twice.

**Cause.** The initial sequence number came from a generator in memory, and its mask changes only at a gateway's challenge. The copy drew the same number, so the replayed ACK completed its handshake.

**Fix.** An acceptor adds the clock's microseconds to the number, as RFC 6528 does; the TUN agent too. Even if the clock was restored, the replay would have to arrive in the same microsecond.
An opener had the same flaw, and accepted the replayed answers of its original. The library now mixes the kernel's random bits and the clock into each connection's nonce and sequence number.

**First attempt.** The clock in the opener's sequence number alone left its nonce repeating. That number is also the key from which a flow chooses its gateways, so every simulated run changed.
Two of them then missed a bound: `backend_finds_the_gateways_that_reach_its_device` with a stall of 4.5 s, and `devices_keep_p4_although_a_tenth_of_the_round_trips_are_lost` with 2.01 s. Those bounds therefore hold for their seeds, and not for every draw.

**Cost.** One `getrandom` call for each connection that the library or `connect` opens.

**Tests.** `snapshot_that_is_restored_within_its_lease_accepts_no_replay` and `restored_opener_with_new_entropy_accepts_no_replay_of_its_originals_answers`.
