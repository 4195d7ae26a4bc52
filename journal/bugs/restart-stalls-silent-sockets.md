# A restart stalled flows behind a zero window and at a deferring server

**Found by** two independent model testers. A download resumed 53 s late if its client opened the window while the agent was down. Requests to a `TCP_DEFER_ACCEPT` server took 28.6 s after a restart.

**Causes.** The ICMP errors that end a socket's backoff do not act on its window probes, and a plain peer does not repeat a window update.
The deferring server answered the restarted agent's probe with a new timestamp. The socket echoed that, and Linux rejects an echo that none of its SYN-ACKs had.

**Fixes.** The agent probes each restored socket that has unsent bytes and none in flight. It removes the timestamps from an ACK for an opener that has exchanged no data, which covers every cause of a probe.

**Tests.** `restarted_agent_learns_of_a_window_that_opened_while_none_ran` and `restarted_agent_delivers_a_request_to_a_server_that_defers_accept`.
