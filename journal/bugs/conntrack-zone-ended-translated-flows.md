# A connection tracking zone ended flows through the host's NAT

**Found by** an independent model tester. With `ct zone set 7`, 4 of 4 busy flows of a masqueraded container stopped at the first socket check, after 60 s.

**Root cause.** A lookup covers one zone, and the agent asked only zone 0. It took the miss for the end of the socket.

**Fix.** When an open flow is in no known zone, the agent reads the table for the zones that have translated connections, and asks those. After a search it pauses 20 times as
long, up to 30 s. An entry in a flowtable, for which Linux reports no state, counts as established; that is from reading, since the test kernel has no flowtables.

**Not used.** Probing the socket would need no table, but a restored flow behind the NAT has no sequence numbers to probe with.

**Cost.** A socket that vanishes without a reset now causes a read of the table, outside the data path.

**Test.** `flows_through_the_hosts_nat_are_found_in_any_zone`.
