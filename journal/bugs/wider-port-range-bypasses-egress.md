# A wider ephemeral range bypassed the egress rule

**Found by** an independent model tester. After `ip_local_port_range` was widened, half of 100 UDP sockets left from the host's own address.

**Cause.** A default route takes UDP by its source port. The range was read only in a repair, and a sysctl causes no notification.

**Fix.** An agent with a default route reads the range and the reserved ports twice a second, and repairs its rules after a change. The script then had 0 of 100. A socket that sends in the first half second still takes the host's route.

**Cost.** Those wake-ups.

**Test.** `default_route_follows_the_ephemeral_and_the_reserved_ports`. Its first version passed without the fix, because the notifications of the start still caused repairs.
