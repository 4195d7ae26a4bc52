# A new `DatagramSocket` receives the datagrams of a dropped one

**Found by** an independent model tester. A program opened a socket for each request, and a server answered after the socket was dropped. 12 to 20 of 1,000 new sockets received such a reply, from an address to which they had never sent.

**Cause.** `DatagramSocket::bind` took a random inner port without a socket. The port's mappings last 120 s longer, and the new socket inherited them.

**Fix.** It skips a port that has a mapping, or a flow that waits for its grant. The tester's case now has 0 of 1,000.
Ending the mappings instead would free their public ports early, and the same reply could then reach the next socket that asks that server.

**Cost.** Up to six tree lookups for each port tried. With all 64,512 ports in use, `bind_udp` fails with `AddrInUse`; a block of public ports is exhausted no later.

**Test.** `new_socket_gets_no_port_with_the_flow_of_a_dropped_one`.
