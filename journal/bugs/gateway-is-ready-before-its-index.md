# A restarted gateway was ready before it could find a holder

**Found by** an independent model tester, with BIRD and Linux clients. At nearly every graceful restart, the gateway dropped 30 to 128 plain segments, and flows stalled for 0.21 or 0.42 s. It took zones, or a backend that had joined after the flows opened. With zones, two or three new connections also left their zone.

**Root cause.** The catch-up made the gateway ready after 20 ms. Only the lease check, every 250 ms, builds the holder index and the zone shares. Until then the only candidate was the present placement, which is the holder in a test whose backends never change.

**Fix.** The state becomes *ready* only in the lease check, after the index is built. Whatever ends the last cause of unreadiness runs one at once. A change of state also rebuilds every balancer, whatever its rate limit. In the tester's script, 0 of 6 restarts then dropped a segment, and no connection left its zone.

**Failed attempt.** The first version expired the lease check's timer instead of running the check. Readiness then took another turn, and every later check of the process moved. With that schedule, regression seed 780022986 ended with all gateways serving the older of two processes of one identity, and broke no promise. That outcome was not analysed.

Test: `restarted_gateway_finds_holders_and_keeps_flows_in_its_zone_once_it_is_ready`. Its requests took 603 ms before the fix.
