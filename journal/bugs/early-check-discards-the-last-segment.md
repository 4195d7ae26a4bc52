# An early socket check discarded a response that the agent still had

**Found by** an independent model tester, as a regression of [keeping closed sockets](closed-socket-loses-its-data-in-an-outage.md). Servers wrote 2 or 8 bytes and closed at the start of an outage of 112 s, and their agent was restarted after 90 s.
The release delivered all 8 responses, and the new build reset them. Behind the host's NAT it did so without a restart.

**Cause.** The agent resends a flow's last segment, which here was the whole rest of the stream. That had worked after the socket's timeout only because the next check was up to 60 s away. With earlier checks, the agent found no socket and reset the peer.

**Fix.** A flow whose segment for resends has the FIN continues without a socket, until the peer answers or `user_timeout` expires.

**Test.** `agent_delivers_the_last_segment_of_a_socket_that_has_timed_out`.
