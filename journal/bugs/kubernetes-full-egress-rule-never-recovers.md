# A full egress rule never gave a new node ports

**Found by** an independent model tester. A 64th node joined a rule with 63 blocks, and ten nodes were then deleted. Its pods were still refused after 150 s, and lowering `portsPerNode` did not help.

**Cause.** The controller sent a rule's removals and additions as one change. Gateways give freed ports to another host only after their release, so they refused it every time.

**Fix.** After a refusal, the controller applies the rule without its new hosts. Its usual retry every 10 s then adds them. Both of the tester's cases pass. The new hosts are still added together, so all of them wait until all fit.

**Test.** `full_rule_gives_a_new_node_the_ports_of_a_deleted_one`, which fails with the former program.
