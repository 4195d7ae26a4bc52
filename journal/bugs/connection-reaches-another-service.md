# A connection reached the listener of another service

**Found by** an independent model tester. A backend dropped its listener of a public service and then listened for an inside-only one, which accepted 5 or 6 outside connections.

**Cause.** A new service took the lowest free inner port. Handshakes outlive their listener, and are matched to one by port alone.

**Fix.** A port belongs to its first service for the life of the endpoint. `listen` on such a port fails, and no service takes a port that `listen` has used.
The service's index in the credential would need no table, but would change the ports that gateways show for existing backends.

**Test.** `listener_never_gets_the_port_of_another_service`.
