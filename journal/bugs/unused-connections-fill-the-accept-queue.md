# Seven vanished clients made `serve` refuse every later one

**Found by** an independent model tester, who compared the [release of unused connections](unused-connection-harms-the-server.md) with the released binary.
Behind Python's `HTTPServer`, with one worker and a backlog of 5, seven connections vanished after their SYN. Each of the next three clients was refused after 10 s. The release answered them at once.

**Cause.** The unused connections occupied the worker and filled the accept queue. Only a later completed handshake could release them, and `serve` answers a SYN only after it has connected to the server.

**Fix.** A connection attempt that the server leaves unanswered for 2 s also releases the connections of overdue handshakes.

**Cost.** One timer for each connection attempt. Overdue handshakes at an overloaded server need its listener again.

**Test.** `overdue_handshake_releases_a_server_whose_accept_queue_is_full`.
