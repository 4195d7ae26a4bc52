# A TUN agent's restart broke a new flow to a server that uses SYN cookies

**Found by** following a lead of an independent model tester. The server had not taken the final ACK when the agent restarted. If it dropped the next one too, as for a full accept queue, the flow was reset.

**Cause.** The restored flow confirmed its handshake as towards an agent: with the ACK and a probe, whose sequence number is one lower. That ACK also lacked the timestamp from which the server decodes SACK and the window scale.
The first guess was that the probe validates the cookie with another MSS and stalls the stream. Linux 7.3 answered it with an RST.

**Fix.** A restored plain flow that has not heard its server [repeats the final ACK](cookie-server-lacks-the-final-ack.md) as its predecessor did, with its timestamps, and sends no probe.

**Cost.** The first repeat comes 1 s after the restart. Two tests of servers that defer their accept relied on the answer to that probe, and now draw it with the socket's keepalive.

**Test.** `restarted_tun_agent_repeats_only_the_final_ack_and_keeps_its_options`.
