# A restored plain flow claimed another backend's connection

**Found by** an independent model tester, who checked a documented figure. After a port was reused within 2 s, 3 to 8 of 800 connections of another backend stalled, not one in 4,096. Restored TIME-WAIT flows behind a stateful firewall stalled reused tuples for 107 s.

**Cause.** A flow whose first segment after the restart had data claimed 2^26 acknowledgment numbers, if the sequence number was near. The figure took that number as random, but on one tuple Linux's follows a clock, and stays near for 2.1 s.
A flow without any numbers claimed everything until its socket answered, and the firewall kept the foreign segments from the socket.

**Fix.** A restored flow claims only bytes that it knows were sent, or the exact next sequence number. Without numbers it answers a lookup with `Uncertain`.
The agent asks a socket in TIME-WAIT for its numbers with an old ACK, which connection tracking passes. Before Linux 6.1 it passes only nearby numbers, so a lookup also gives the socket an old ACK that is derived from the queried segment. That path was not run on such a kernel.

**Cost.** The peer retransmits a segment that meets a cold gateway before the socket has answered.

**Tests.** `restored_time_wait_behind_a_firewall_claims_no_connection_of_another_backend`, and `first_data_segment_claims_only_its_bytes_and_the_exact_sequence_number`, which replaces a test that asserted the wide claim.
The first reproduction, which had failed about half of the time, passed ten times out of ten.
