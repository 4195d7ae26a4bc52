# A restart gave `ENETUNREACH` to sockets with an error queue

**Found by** an independent model tester. After an agent's outage of 1 s, `recv` failed on 20 of 20 connections with `IP_RECVERR` or `IPV6_RECVERR`.

**Cause.** The agent ends a restored socket's backoff with ICMP errors (RFC 6069). Linux reports each to such a socket, and to `SO_ERROR` of any other until the next ACK.

**Fix, in part.** `sock_diag` reports `IP_RECVERR`, so those sockets get no errors and wait for their own timer. It does not report `IPV6_RECVERR`, nor anything of a container's socket, and those cases are a [known issue](../../docs/known-issues.md#the-tun-agent).

These were considered, and not run:

- A duplicate ACK sends nothing after a timeout, since the congestion window is full.
- A SACK of the oldest segment would cause a prompt timeout as reneging, but Linux rejects a block that starts at `SND.UNA`.
- No errors for IPv6 or containers would delay all of their flows by up to the agent's outage, for a rare option.

**Tests.** `restart_gives_no_error_to_an_ipv4_socket_with_an_error_queue` and `known_issue_restart_gives_no_error_to_an_ipv6_socket_with_an_error_queue`.
