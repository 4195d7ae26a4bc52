# A plain client on the only backend's host got no RST

**Found by** an independent model tester. Its `connect` still hung after 20 s, counted as `receiver_unreachable`.

**Root cause.** Placement excludes a backend at the client's own address, and the SYN was then treated as if that backend were unreachable.

**Fix.** The SYN is refused with `no_backend` unless the service has a backend on another host.

**Cost.** One more pass over the backends when placement fails.

Test: `client_on_the_host_of_every_backend_is_reset`.
