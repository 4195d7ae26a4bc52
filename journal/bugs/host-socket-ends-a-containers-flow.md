# A host's socket was taken for that of a container's flow

**Found by** an independent model tester, with no fault. A container held 100 idle connections while its host made 4,000 short ones to the same server. A quarter of the container's broke, and the server's pushes were acknowledged but never delivered. After a restart, 12 to 68 of 600 such flows got no pushes.

**Cause.** `sock_diag` lists a socket under its tuple before the host's NAT, and five places asked it for the tuple after it. Linux gives a host socket the port that masquerade uses for a container, and then translates the host's connection instead. The agent took that socket's TIME-WAIT for the flow's close, or its byte counts for the flow's.

**Fix.** A flow's location is set once: at its SYN for an opener, and at the socket's first segment otherwise. It is direct only if a socket in the expected state has the tuple and no translated tracking entry does. `Translated` is final, and such a flow never consults `sock_diag`.

- *Trusting the entry only while it exists* was rejected: a flushed table brings the loss back.
- The lookup in the handshake reads only the default zone, since a search for zones reads the whole table. In another zone the state decides, so only two simultaneous connects on one tuple could be confused.
- Version 0.4.0 has saved such flows as direct. A start that finds any translated slot therefore looks up the entry of each flow that has a socket.

| script | before | after |
|---|---|---|
| host sockets in TIME-WAIT | 17 to 28 of 100 broken | 0 of 100 |
| a restart with shared ports | 12 to 68 of 1,200 broken | 0 of 1,200 |

**Cost.** One tracking lookup for each direct handshake, beside the existing `sock_diag` lookup. It was not timed.

**Tests.** `flow_ignores_a_host_socket_with_its_translated_tuple` and `containers_flow_takes_no_numbers_from_a_host_socket_at_a_restart`.
