# A slow log disk stopped all forwarding

**Found by** an independent model tester. With `flow_log.sync`, an `fdatasync` of 2.2 s and five new connections a second, established flows broke. The previous release only delayed them.

**Cause.** A worker [sends nothing of a turn that has lasted 2 s](paused-gateway-sends-stale-plain-segments.md), and every turn had a new flow to record.

**Fix.** A write of 1.75 s or more blocks the log for 10 s, as a full disk does for 1 s. Established flows have the worker in that time, and new ones go to other gateways.

**Not taken.** Exempting the write from the deadline would send stale segments again. A thread for the log would have to hold each SYN-ACK, which changes the path of every handshake.

**Cost.** No connection opens while every gateway's disk is that slow, and established flows wait for one write in every 10 s.

Test: `slow_write_blocks_the_log_until_its_retry`.
