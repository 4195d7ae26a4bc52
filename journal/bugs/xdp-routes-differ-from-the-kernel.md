# The XDP program's routes differed from the kernel's

**Found by** independent model testers. With XDP, and not on sockets, flows stalled in five cases: a new route to a host with a discovered path MTU, a locked MTU, a route without carrier,
two router advertisements of different preference, and a router that changed its MAC address.

**Root cause.** The copy of the routing table guessed wherever it did not model the kernel. It took an exception for a route of the highest priority, and the first of equal metrics. It ignored the flags of a single-path route and
the lock of an MTU. The kernel never saw plain packets leave, so it never verified their stale neighbour.

**Fix.** A prefix with tied metrics, a dead or link-down best route, or a locked MTU is left to the kernel. An exception only lowers the MTU of the best ordinary route, and is left to the kernel if its path is another.
Each refresh marks the stale neighbours with `NTF_USE`.

Two of the new tests first passed without the fix, within their 90 s. The kernel had probably collected the unused neighbour entry; with a permanent one they fail.

**Cost.** Workers forward to such prefixes. Every neighbour on the program's interfaces is now probed about twice a minute while it answers, [up to a limit](xdp-keeps-idle-neighbours.md).

Tests: the last four of `xdp/links.rs`, and `routes_and_neighbours_resolve_as_in_the_kernel` for tied metrics.
