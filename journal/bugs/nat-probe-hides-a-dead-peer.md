# A blocked writer behind a NAT never learned that its peer was dead

**Found by** an independent model tester. Eight uploads waited behind a zero window, and their backend was killed. Seven were still blocked after 380 s. Without the NAT, all failed within 170 s.

**Cause.** A device's probe of the path through its NAT is optional: its timeout ends no flow. TCP's window probes joined that wait and became optional too, and the next keepalive began another.
`Stream::set_keepalive` sent nothing during such a wait.

**Fix.** A probe of the transport ends an optional wait, as data already did, and starts its own.

**Cost.** One test of a flag for each segment. A blocked writer behind a NAT now fails if its peer is paused for longer than `user_timeout`, as one without a NAT does.

**Tests.** `blocked_writer_behind_a_nat_learns_that_its_peer_is_dead` and `keepalive_behind_a_nat_learns_that_its_peer_is_dead`.
