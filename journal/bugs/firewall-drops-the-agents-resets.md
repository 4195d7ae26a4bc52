# A stateful firewall dropped the agent's resets

**Found by** two independent model testers. Behind `ct state invalid drop`, 7 to 14 of 40 sockets of lost flows stayed established for ever. `pumice agent cleanup` missed half of the sockets behind the host's NAT, and a new incarnation all.

**Cause.** An acceptor's reset acknowledged a number of the peer's sequence space, and the probe after it acknowledged 0. Connection tracking rejects an acknowledgment of unsent data, which each was half of the time, at every retry.
A restored flow did not use the socket dump's numbers. A failed flow was not looked up in the tracking table, so it got one attempt, and a new incarnation never read that table.

**Fix.** Both segments acknowledge `SND.NXT`, which a restored flow takes from the dump. A socket with unknown numbers gets four old ACKs, 2^31 apart in each number, of which one passes; a translated one gets its peer's SYN.
A failed flow is looked up for twelve checks. A start that has lost flows lists the table's translated entries on its inner addresses, and resets them.

**Cost.** Such a start reads the whole tracking table. Before Linux 6.1, tracking passes no distant old segment, so a socket without a slot can still be missed there behind a firewall or a NAT.

**Tests.** `resets_of_lost_flows_pass_a_stateful_firewall`, `resets_of_a_stopping_agent_pass_a_stateful_firewall` and `cleanup_and_a_new_incarnation_reset_sockets_behind_the_hosts_nat`.
