# A closed socket lost its data in an outage shorter than `user_timeout`

**Found by** an independent model tester, as the rest of [a bug whose peer is now told](vanished-socket-resets-no-peer.md).

**Cause.** Linux ends a closed socket at its first retransmission timeout after about 102 s (`tcp_orphan_retries`). The agent holds only one of its segments.

**Fix.** Linux skips that test if a byte was acknowledged since the previous timeout. While a flow is unanswered, the agent follows its socket's timer with `sock_diag`.
Up to 5 s before a timeout that may end a closed socket, it acknowledges one byte of the segment that it holds, and resends that segment until the peer has all of it.

A server wrote and closed at the start of an outage, with Linux's default settings:

| outage | response | Linux's TCP without Pumice | before | now |
|---|---|---|---|---|
| 60 s | 8 bytes or 20 kB | lost; the client waits | not run | delivered |
| 112 s | 8 bytes | the same | delivered | delivered |
| 112 s | 20 kB, also with a close 70 s later | the same | reset | delivered |

| rejected by reading Linux's source | reason |
|---|---|
| A zero window | It exempts only open sockets from the limit. |
| An ICMP error that moves a retransmission to just before the limit | It gains one timeout, and no more for a longer `user_timeout`. |
| Acknowledge and buffer everything | The agent would need a second TCP sender, and a kill would lose the data. |

**Cost.** A flow that resends has its socket checked within 13 s instead of 60 s, and while it is unanswered, once for each timeout and about seven times before each late one.

[Sockets behind the host's NAT](translated-socket-loses-its-data-in-an-outage.md) needed another method, and so did [restarts and the time in which no agent runs](closed-socket-loses-its-data-at-a-restart.md).

An idle peer gets no reset after an outage of 135 s. That is no bug of this fix: a flow that has timed out sends one reset, as documented, and the peer's keepalive draws another.
An earlier build had seemed to do better only because it lost the data after 102 s, and repeated that reset. `keepalive_resets_the_idle_peer_of_a_closed_socket_that_has_timed_out` checks the keepalive.

**Test.** `closed_socket_keeps_its_data_for_longer_than_linux_would`.
