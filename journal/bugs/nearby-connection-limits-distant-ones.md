# One nearby connection made a host refuse distant ones

**Found by** two independent model testers. After one local connection, 3,560 of 7,999 connections to a server 200 ms away failed as overloaded, on idle machines.

**Cause.** `ConnectLimiter` measured every handshake against one minimum, kept for the life of the process.

**Fix.** `DestinationDelays` keeps the minimum for each destination *and acceptor*, since the backends of one service can be in different regions. An acceptor's first handshake counts as neither late nor timely. Minimums last one to two minutes, and at most 8,192 are kept.

**Rejected.** Lifting a limit that does not shorten the handshakes would never limit one of many hosts that share a queue.

**Cost.** Two hash lookups for each opened flow. After a route becomes 150 ms longer, a host with over 16 handshakes in flight to that destination can still refuse some for up to two minutes, since that looks exactly like a queue. None of 7,999 fails on real processes.

Tests: `nearby_connection_causes_no_refusal_of_distant_ones`, `nearby_backend_causes_no_refusal_of_the_distant_ones_of_its_service`.
