# The peer of a container's vanished socket got no reset

**Found by** an independent model tester. A pod wrote 30 kB and closed while its node's agent was down for 110 s. Linux ended the socket at its limit of 102 s, and the server then received nothing at all.

**Cause.** The FIN was never sent, so the tracking entry stayed established. The new agent asked for the socket's numbers with the handshake's SYN-ACK. By the code of connection tracking, the container's RST then has a number below the peer's last ACK, is invalid, and is not translated. No capture was taken.

**Fix.** After five unanswered requests, the agent probes the peer with the handshake's numbers. The peer's ACK has the current ones, so the container's RST for it is valid, and ends the flow.
The probe changes no state of the flow. An ordinary one would have made a live plain flow take those old numbers for its own.

The response itself needs a higher `tcp_orphan_retries` in the container's own network namespace, which the agent cannot enter.

**Cost.** One probe in 6.4 s for each restored flow whose socket and peer are both silent.

**Test.** `peer_is_reset_if_linux_ends_a_containers_closed_socket_while_no_agent_runs`.
