# The plain peer of a socket that was aborted during a restart stayed open for 2 minutes

**Found by** an independent model tester. 15 sockets were aborted while their TUN agent was down. The last of their plain peers was reset after 117 s.

**Cause.** Without a socket, the restored flow has only the handshake's numbers, so the peer ignores its RST and answers its probe. The agent denies that answer, and the gateway sends the exact RST once
[its rules](../../docs/development/protocol.md#when-a-plain-flow-is-reset) allow. The gateways of that run had all just started, and new gateways reset nothing for `holder_timeout`.
The first guess, that the agent answers the lookup as uncertain, was wrong: with gateways that had run for 125 s, the same build reset all 15 peers within 3 s.

**No change.** This is the known wait after a restart of all gateways. The agent cannot send the RST itself: the peer's numbers may be those of another backend's connection on the same tuple. The documentation now names the condition.

**Test.** The wait itself has the test of that known issue. `peer_of_a_socket_that_was_aborted_during_a_restart_is_reset` checks this case with a `holder_timeout` of 5 s.
It once got no RST, in 1 of 30 runs. That led to [another bug](abort-during-a-start-repeats-a-wrong-reset.md).
