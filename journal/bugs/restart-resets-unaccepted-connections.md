# A restart reset connections that waited for the accept queue

**Found by** an independent model tester: 35 of 100 connections to a busy server were reset about 10 s after the agent's restart.

**Cause.** The slot said that the kernel had been given the peer's data, and never that it had refused it. When the kernel then forgot the SYN, the new process could not rule out that a socket had taken the data, and reset the flow to avoid delivering it twice.

**Fix.** The mark is saved only while an attempt is unanswered. A socket in SYN-RECEIVED in the dump also clears it, which covers the files of earlier releases.
My first version missed the answer that starts a replay of the SYN, and passed the tester's case all the same; I found that by reading it again.

**Cost.** Two writes to the state file for each retry of a waiting connection. A kill between an attempt and its answer still resets that connection, if the kernel has no socket of any kind for it.
The next process cannot tell that from a socket that took the data and was aborted, so a replay could run the request twice. `known_issue_kill_during_a_delivery_attempt_resets_a_waiting_connection` shows it.

**Test.** `connections_that_wait_for_the_accept_queue_outlive_a_restart`.
