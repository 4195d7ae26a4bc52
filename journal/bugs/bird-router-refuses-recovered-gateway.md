# The example router refused a recovered gateway for minutes

**Found by** an independent model tester. After a link failure of 12 s, the router had no route through a ready gateway, and flows stalled for 31 s when the other one drained.

**Root cause.** After an expired hold timer, BIRD refuses a session for 60 s, doubling to 300 s. `gateway.conf` shortened that, and `router.conf` did not.

**Fix.** `error wait time 1, 10` in `router.conf`.

A first test only waited for the route, and passed without the fix, after 62 s. It now reads the wait from the router.
The ECMP tests of this module and the plain demo also used hash policy 1, under which a router behind a veth reuses the sending socket's hash. They now hash the five-tuple, as the other fixtures do.

**Cost.** A flapping session is retried more often. The test takes about 10 s longer.

Test: `bird_announces_the_address_while_a_gateway_is_ready`.
