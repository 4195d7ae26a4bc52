# The host's NAT forgot a half-closed flow, and its response was lost

**Found by** an independent model tester, and first documented as a limit, since Linux alone does the same.

**Cause.** After one FIN, connection tracking keeps an idle entry for 60 s (`close_wait`) or 120 s (`fin_wait`). The late response then reaches the host untranslated, and is reset.

| option | verdict |
|---|---|
| Raise the timeouts to hours | They apply to all of the namespace's traffic, and a container cannot write them. A retransmitted FIN moves the entry to `time_wait`, which would fill the table. |
| Refresh the entry with an ACK | It draws an RST once a closed socket has expired, which could discard a request that the peer has not read. |
| **Set the timeout of each entry through netlink** | It touches only the agent's flows, and needs only `CAP_NET_ADMIN`. |

**Fix.** Each packet lowers the timeout again, so the agent sets it to an hour 1 s after a half-closed flow's segment, and every 20 s. For a flow that is active when the agent dies, it also raises `close_wait` from its default to 150 s.

**Cost.** Two netlink requests a second for each active, half-closed flow behind the host's NAT, and two in 20 s for an idle one.

**Test.** `half_closed_flows_outlive_the_timeouts_of_their_tracking_entries`.
