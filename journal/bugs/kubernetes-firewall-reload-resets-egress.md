# A firewall's reload resets egress connections (open)

**Found by** an independent model tester. After `flush ruleset`, 6 of 6 connections were reset, and new ones left from the node's address for 8 to 9 s. The gateway's `notrack` table is never restored.

**Cause.** The agent restores its table only every 10 s. Meanwhile a pod's segment is unmarked and masqueraded, and the server resets it.

**Options, none built.** A repair at the kernel's notification leaves a race. The flag `owner` protects a table only while its process runs, unless it has `persist`, which needs Linux 6.9 and a later `nft` than the image's 1.0.6.

**Test.** `known_issue_firewall_reload_resets_no_egress_connection` pauses the agent during the reload. Its first version passed by chance in 1 of 3 runs, probably because the control's pause had raised the shared connection's retransmission timeout. Each step now has its own connection, and needs no retransmission.
