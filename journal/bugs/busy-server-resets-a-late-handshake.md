# `serve` reset an established flow whose server was busy or restarting

**Found by** an independent model tester. A gateway died with a client's final ACK, and the server accepted nothing for 25 s. The established client was reset.

**Cause.** A full accept queue makes `serve` [release the connection](unused-connections-fill-the-accept-queue.md) of an overdue handshake. At the ACK it tried once, for 10 s, to connect again.

**Fix.** It tries again for up to 5 min while the attempts time out, and for 10 s while they fail otherwise, unless the stream fails. The client that had failed was served after 28 s.

**Cost.** If the server has stopped for good, such a client is reset 10 s later.

The same runs showed that the connection with which `serve` tests an unhealthy server's listener had no PROXY header. It now has a `LOCAL` one, and ends with a FIN.
The released connection of an incomplete handshake was reset without one, as in 0.3.0, which a server logs as a protocol error. It now gets that header too, and is still reset, since a FIN would look like an empty request.

**Tests.** `late_final_ack_waits_for_a_full_accept_queue`, `late_final_ack_waits_for_a_server_that_restarts`, `released_connection_has_a_proxy_header_before_its_reset` and `test_of_an_unhealthy_servers_listener_has_a_proxy_header`.
