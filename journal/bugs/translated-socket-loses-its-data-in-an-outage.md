# A closed socket behind the host's NAT lost its data in an outage

**Found by** the model that fixed [the same bug without a NAT](closed-socket-loses-its-data-in-an-outage.md), and reproduced by an independent model tester. Behind a port redirect, 20 of 20 responses were reset after an outage of 112 s.

**Cause.** The socket has another tuple, and may be in another network namespace, so the agent could not follow its timer.

**Fix.** Linux's timeouts double, so each one that may end a closed socket follows the previous one by at least half of the limit of 102 s. The agent acknowledges one byte after three quarters of the limit, and another after each further half.
It cannot tell whether the socket is closed, and a kill after such an ACK would have broken an open one. So the flow's slot keeps the acknowledged bytes until the peer has them, and a restarted agent sends them.

The first attempt still lost short responses on a path of 50 ms. Connection tracking takes a retransmitted FIN for the peer's, and dropped the entry 30 s later, between two retransmissions. Each check of such a flow now writes a duplicate ACK, which extends that to 120 s.

All 20 responses of 2 bytes to 20 kB then arrived in each of four runs, with round trips of up to 200 ms and with 15% loss. So did those of open sockets whose agent was killed after 90 or 100 s.

| rejected | reason |
|---|---|
| Look up the tracking entry's other tuple | It misses the sockets of containers. |
| Enter the container's namespace | It needs `CAP_SYS_ADMIN`. |

**Cost.** A trailing field in the slot, which earlier releases skip, so a rollback before the peer has those bytes breaks the flow. One flag test for each received segment.
Behind the NAT, a `TCP_USER_TIMEOUT` of over 77 s can expire one retransmission late.

A restart during the wait [could still lose the data](closed-socket-loses-its-data-at-a-restart.md).

**Tests.** `closed_socket_behind_the_hosts_nat_keeps_its_data`, and `open_socket_behind_the_hosts_nat_keeps_its_data_through_a_restart_late_in_an_outage`, which fails if the bytes are not saved.
