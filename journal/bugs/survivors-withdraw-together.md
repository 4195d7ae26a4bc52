# All survivors withdrew when most backends died

**Found by** an independent model tester, on real processes. One of three gateways and 9 of 12 backends were killed. Both survivors answered `/ready` with 503 together, for up to 1.48 s.

**Root cause.** A gateway compared its current count of leases with its peers' reports, which predated the deaths.

**Fix.** A report counts against a lapsed endpoint only if it arrived 4.25 periods after that endpoint's last heartbeat: one period in which it died, one lease, and one pass over the peer's directory.
Measuring from the end of this gateway's lease was rejected on paper: two gateways' leases for one endpoint differ by up to two periods, so the safe margin would be longer.

At first the wait also applied to endpoints whose heartbeats still arrived, too late for a lease. Congested gateways then withdrew 5 s later, and the median stall of
`storm_whose_queue_outlasts_every_lease_breaks_no_flow` rose by 5 to 8 s in each of three seeds. Such an endpoint runs, so it now counts at once.

**Cost.** A gateway that hears its peers and has lost most endpoints withdraws up to 5.25 s after their last heartbeats, instead of 3 s. It relays meanwhile.

Test: `survivors_stay_ready_when_most_backends_die`.
