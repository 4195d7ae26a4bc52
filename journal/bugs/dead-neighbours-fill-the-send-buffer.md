# Dead neighbours filled a gateway's send buffer

**Found by** an independent model tester. With the usual `wmem_max` of 212,992 bytes, pushes to 12 dead on-link hosts stalled a flow on another link for 18.3 s.

**Root cause.** A datagram that waits for neighbour resolution stays charged to its socket, and one neighbour may queue as much as that whole buffer. A worker sends everything through one socket.

**Fix.** When a socket of a gateway's group would block, it binds a new socket to the same address, and sends through that one. The previous spare is closed, and its datagrams stay in the neighbours' own bounded queues.
The steering program never selects a spare. A fixed number of sockets would only have raised the number of dead hosts that it takes.

**Cost.** A lock for each `sendmmsg`, and a new socket for each full buffer. A congested link now drops in its queueing discipline, as it does with the 64 MiB that the gateway asks for.

Test: `dead_neighbours_block_no_datagram_of_a_gateway_to_other_hosts`.
