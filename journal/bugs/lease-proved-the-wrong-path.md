# What a lease proved

**Found by** running backends behind a host firewall, a masquerade and a slow link.

| fault | root cause |
|---|---|
| Behind a stateful firewall, a backend was unreachable after 30 idle seconds and stayed listed as healthy. Behind a port-randomizing NAT it never worked. | Heartbeats went to the control port, and flows came from the data port. |
| A backend whose round trip rose to 3.2 s lost its flows, with no packet lost. | A lease ended three periods after its nonce was *issued*, so the echo arrived after the lease that it was to renew. |
| A saturated agent lost its lease. | Its full socket dropped the answers, so its heartbeats echoed a stale nonce. |
| A gateway that could hear no backend of a service refused connections that its peers could serve. | It took its own directory for the cluster's. |

## Heartbeats on the data port

| option | verdict |
|---|---|
| A keepalive to the data port beside the heartbeat | It opens a firewall, but proves nothing and registers the wrong port behind a NAT. |
| A separate proof of the data path, echoed in the heartbeat | Two addresses and two timers for each endpoint and gateway. |
| Workers pass heartbeats to the controller | They would wait, and be dropped, with the flows of an overloaded worker. Leases would lapse just when they are needed. |
| **The kernel's steering program gives them to one more socket of the data port** | Chosen. It is four instructions, and heartbeats keep their own queue and thread. The price: a port filter no longer shields that queue from a flood. |

Receive offload can merge a heartbeat with a flow's datagrams, and the merged run goes to one socket. Either thread then passes the stray datagram to the other in a `Relay` frame.

## A lease for a slow or busy endpoint

Starting the lease at a heartbeat's arrival is the obvious fix, and breaks P6: a gateway that resumes after a pause would revive every address in its socket. Letting forwarded packets renew the lease was
rejected too. They carry no tag, the XDP program would have to report them, and retransmissions would keep a lease alive through a one-way partition, which under ECMP is the only trigger for relaying.

So the endpoint reports a *credit*, and the lease starts that long after the nonce's issue, but never after the arrival. The credit has two parts:

- the time from the nonce's arrival to the latest datagram from that gateway. The endpoint provably ran then, and the path worked in both directions.
- the lower of its last two round trips, less half a period. One slow answer is more likely a pause of either side.

On a fast path the second part is 0. On a slow one, P6's lease counts from the arrival of the last heartbeat, which no protocol can improve on.

Tests: the module `failure_cases::leases`, and `datagram_at_the_wrong_socket_of_the_data_address_is_passed_on`.
