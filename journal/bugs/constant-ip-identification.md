# Every IPv4 packet to a plain peer had the identification 0

**Problem.** RFC 6864 allows a constant with DF, but VPN routers clear DF and fragment. After one lost fragment the receiver joined halves of different segments. Behind such a VPN with 0.5% loss, ten downloads of 300 kB took 40 s and over 60 s, against 0.2 s directly, and only the TCP checksum kept the wrong bytes out. The same builder dropped the program's DSCP.

| option | result |
|---|---|
| One counter for the host | Any peer could read the host's packet rate from it, and run idle scans. |
| Copy the kernel's identification | The built-in TCP has none, and resends and split segments would repeat one. |
| A counter for each flow, from a keyed random start (chosen) | What Linux's connected sockets do. It takes 2 bytes. |

Replies without a flow, such as cookies and RSTs, keep 0: they have no payload to fragment. Packets between agents keep 0 too, since that field holds their address counter and only the UDP datagram crosses routers.

The DSCP is a byte of the flow, not of the segment, so that resends and the SYN that follows a grant have it too. `Flow` had no free byte within the 512 of an idle flow, so it is in the opening phase and then in the plain state.

The first version missed that a gateway rebuilds each SYN to clamp its MSS, which the test's firewall showed.

**Tests.** The module `ip_fields`.
