# A restart reset connections that waited for the accept queue

**Found by** an independent model tester: 35 of 100 connections to a busy server were reset about 10 s after the agent's restart.

**Cause.** The slot said that the kernel had been given the peer's data, and never that it had refused it. When the kernel then forgot the SYN, the new process could not rule out that a socket had taken the data, and reset the flow to avoid delivering it twice.

**First fix.** The mark was saved only while an attempt was unanswered. A kill in that time still reset the connection: the next process could not tell it from a socket that took the data and was aborted.

**Fix.** No data precedes the socket. It was sent only for `TCP_DEFER_ACCEPT`, but Linux ends that deferral at any segment that ends later than the final ACK.
So the agent writes an empty ACK whose sequence number is 8 ahead, which is too far to validate a SYN cookie. A handshake can now be repeated at any time.
The mark is still read from the files of earlier releases, and a socket in SYN-RECEIVED clears it.

Random restarts then showed an older stall. A firewall that drops invalid output hid the listener's reset, and the agent waited four retries before it assumed a deferral.
Restarts about a second apart kept it from getting there: 3 and 6 connections timed out after 45 s, and 135 and 108 completed. It now waits one retry, and 2,106 completed with no failure.

**Cost.** A deferring server can see its connection just before the data. A connection with a kernel's SYN cookie that finds the queue full repeats its SYN.

**Tests.** `connections_that_wait_for_the_accept_queue_outlive_a_restart`, `kill_during_a_delivery_attempt_keeps_a_waiting_connection` and `second_attempt_ends_a_deferred_accept_behind_a_firewall`.
