# `serve` connected to itself

**Found by** an independent model tester. With its server down and `--to 127.0.0.1:50000`, a client read its own request as the response after 1,470 to 32,706 connections.

**Cause.** The port is in the ephemeral range. When the kernel chose it as the source, the socket completed a simultaneous open with itself. Health checks use the same function.

**Fix.** A connection whose local and peer addresses are equal counts as refused.

**Cost.** Two system calls for each connection to the server.

**Test.** `serve_does_not_take_a_connection_to_itself_for_its_server`, in a namespace whose only ephemeral port is the server's.
