# The plain device captured datagrams, and its MTU fragmented segments

**Problem.** The main table routed each service address to the TUN device, for every protocol. That had three effects.

1. A backend whose underlay address was a service's got no datagram. With `rp_filter=1` the gateway did not even hear it, so it could not learn of the conflict.
2. The gateway's own output to another port of a service's IP address returned to the device. A second table with copies of the host's routes worked around that, in 186 lines.
3. The route's MTU was the longest packet that fits a datagram. The kernel fragmented a longer segment without DF, and the gateway drops fragments. After `path_mtu` was lowered, 10 of 10 uploads stalled.

**Fix.** The routes are in a table of their own, which policy rules select for TCP and ICMP, except for packets from the device. The copies are deleted. The device's MTU is 65,535, so a worker splits every long segment, as it already did behind XDP.

| option for other protocols | result |
|---|---|
| leave them to the main table | They loop between the gateway and the router until their TTL ends. |
| send forwarded ones to the device | One table less, but a UDP flood shares the device's queue with TCP. |
| **blackhole routes for forwarded ones** | The kernel drops them. The routes cannot be tied to the device, so they outlive its deletion. |

A blackhole rule for all packets would have brought back the first effect. Linux looks up the reverse path of a packet for the host as if it came from `lo`, so `not iif lo` exempts both directions.

The tables have fixed numbers, unlike an agent's. Two gateways of one host then replace each other's routes as before, and a new device leaves no stale rule.
