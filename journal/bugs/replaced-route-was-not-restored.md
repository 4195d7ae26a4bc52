# A replaced IPv6 route counted as repaired

**Found by** an independent model tester. After `ip -6 route replace PREFIX via ROUTER`, `host_repairs` was 1 and new connections still left through the router.

**Root cause.** Among routes of one metric, Linux puts a new IPv4 route first and a new IPv6 route last. The test also showed that `ip route prepend` defeated the IPv4 route, which still existed.

**Fix.** IPv6 routes have metric 1. Each repair asks Linux which route it uses for the prefix. If that is another device's, the agent adds its IPv4 route again, or deletes
the IPv6 route of the same metric.

**Not used.** A dump of the table would be exact, but a repair follows every routing change, and a router's table is large.

**Test.** `replaced_or_preceded_route_is_restored`.
