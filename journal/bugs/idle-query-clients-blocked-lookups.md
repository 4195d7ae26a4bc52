# Idle clients blocked the agent's query socket

**Found by** an independent model tester. After an unprivileged user had opened 4,353 connections, `pumice agent lookup` failed after 32 s.

**Root cause.** At 256 clients the agent stopped accepting, and each idle one kept its slot for 2 s.

**Fix.** A further client closes the oldest connection of the user who has the most.

**Test.** `idle_query_clients_do_not_delay_a_query`.
