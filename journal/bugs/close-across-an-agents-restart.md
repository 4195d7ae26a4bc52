# `flows --close` closed nothing after an agent's restart

**Found by** a tester, who restarted the agent between the listing and the confirmation. The command printed `Closed flows: 20`, and all 20 connections still worked.

**Root cause.** A handle had the flow table's serial number, which a restarted agent assigns anew. A mismatch means that the flow has ended, so the agent confirmed the order.

**Fix.** A handle's serial is a hash of the session id, which the state file keeps. `flow_key` would not do: a plain flow's is random, and is restored from its SYN. The handles of UDP flows have no serial.

Test: `handle_closes_its_connection_after_a_restart_of_the_agent`. Its first version passed without the fix, because the successor restored the connections that had just ended, and so repeated the numbering.
