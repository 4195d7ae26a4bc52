# A change blocked the control thread for a time quadratic in the egress rules

**Found by** an independent model tester. With a rule of 3,000 hosts and 12 destination ports, a reload that added one revocation stalled the flows of an unrelated service for 5.6 to 6.3 s. With 64 ports, some were reset.

**Cause.** Each range of blocks has one reservation for each range of destination ports. A transition subtracted every new one from every old one, and so did joins, refusals and the index of retired entries. Leases lapsed meanwhile.

**Fix.** `Coverage` indexes the reservations by public prefix and port, and returns the candidates in their former order, on which the ids of retired entries depend. A reservation that is equal on both sides is not subtracted at all. Service addresses are found by a range query.

**Not taken.** Moving the check to another thread would leave the joins and the workers' policy quadratic, and they run at every gateway.

**Result.** The same reload stalls no flow for a measurable time (0.0 s), with 12 ports and with 64, in one run each of a debug build.

Tests: `reservation_is_compared_only_with_those_of_its_own_ports` counts the comparisons, and `retired_entries_of_tcp_have_the_ids_and_refusals_of_the_former_release` compares the results with those of all pairs.
