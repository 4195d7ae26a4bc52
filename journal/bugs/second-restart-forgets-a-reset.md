# A second restart forgot the reset of an idle plain client

**Found by** an independent model tester, in a load with aborts and agent restarts: 3 of 5,659 idle plain clients stayed open after their server had aborted. 0.3.0 has it too.

**How it showed.** Twenty sockets were aborted while their TUN agent was down and the gateways were new. With one restart, all clients were reset once the gateways were warm. With another restart 3 s after the first, none was reset within 70 s.

**Cause.** The agent does not know the sequence numbers of a socket that vanished while it was down. It probes the client until a gateway resets the answer, which can take `holder_timeout`.
It freed the flow's slot at once, so its successor sent no probe, and an idle client sends nothing by itself.

**Fix.** Such a flow keeps its slot until the client has confirmed the reset, or `user_timeout` has passed. A new socket on its tuple gets another slot, and a restart already asks the socket which slot is its own.

The same holds for an RST that is [delayed for a cookie server](paused-gateway-replays-a-request-to-a-cookie-server.md). Any other RST is still forgotten if it is lost and the agent is killed before a repeat arrives. Linux repeats no RST at all.

**Tests.** `peer_of_an_aborted_socket_is_reset_after_a_second_restart` and `delayed_reset_outlives_a_restart_of_the_tun_agent`.
