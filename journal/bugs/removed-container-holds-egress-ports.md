# A removed container's flows held their egress ports for two hours

**Found by** an independent model tester. A container closed 64 connections, and its interface was deleted before the server's FINs arrived. 150 s after the last tracking entry had gone, the block was still full.

**Cause.** A missing entry is no evidence, since the socket's next segment recreates it. That rule also covered flows whose own FIN was acknowledged and whose peer had sent its FIN.

**Fix.** Such a socket sends only the ACK of a FIN, which cannot reach it without the entry. So a missing entry ends that flow. A further wait of `user_timeout` was considered, but nothing could change during it. The script's ports were free 55 s after the last entry, at the next check.

**Cost.** None.

**Test.** `flow_of_a_removed_container_ends_with_its_tracking_entry`.
