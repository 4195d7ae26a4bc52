# A conflict ended the losing side's UDP flows

**Found by** an independent model tester. Each side of a partition added a host to one egress rule, and an address to a UDP service. When the sides met, all 10 UDP flows of the losing side stopped, while its TCP flows continued.

**Cause.** Both hosts had got the same block, and replies went only to its first owner. And no retired entry stands for a UDP service, so the loser's address vanished.

**Fix.** A reply goes to every owner of its port, and each host filters by its own mappings. XDP gets no grant for such a block. During a conflict, the other heads' UDP addresses with affinity stay in the workers' policy, and open no flow.

With the first half alone, 5 of the 30 flows still broke, against 10. Since [new blocks wait for all members](partition-shares-a-tuple.md), the tester's two hosts open no outbound flow during the partition, so that script's set-up now fails. Reduced to its inbound flows, it loses 0 of 10. The tests make both owners from gateways that have never met.

**Not taken.** Retiring UDP addresses needs a kind of entry that 0.4.0 refuses.

**Cost.** While any egress entry is retired, a reply takes one more lookup of its block.

Tests: `each_owner_of_a_port_gets_the_replies_of_its_own_flow`, `service_address_of_the_losing_side_keeps_its_flows_and_opens_none`.
