# A gateway took traffic back before its backends had returned

**Found by** an independent model tester. A gateway was cut off from its peers and both backends for 8 s, while BGP stayed up. In 8 of 11 returns it dropped 46 to 92 plain segments, and flows stalled for 0.21 or 0.42 s.

**Root cause.** The first report of a peer ended the isolation. The backends' leases returned only with their next heartbeats. [Building the index first](gateway-is-ready-before-its-index.md) did not help: the simulated requests still took 203 ms. A ready gateway on the small side of a partition left its second rank in the same way.

**Fix.** The end of either demotion starts the catch-up of a new process: the gateway fetches a peer's directory and challenges its endpoints. It keeps its rank until the first lease check after that. In the tester's script, 0 of 3 returns then stalled a flow.

**Failed attempt.** The first version did that after every isolation. Overload isolates gateways too, and the longest stall of `storm_whose_queue_outlasts_every_lease_breaks_no_flow` rose to 97 s, over its limit of 90 s. A gateway that has heard a peer with endpoints all along already relays to it, so it needs no catch-up, and the test passes again.

**Cost.** The return takes 250 ms more, and up to 2.25 s if endpoints report a gateway that this one does not hear. A gateway that knows of no better one does not wait, so the end of an outage of all gateways is not delayed.

**Not changed.** The start of such a cut stalls the gateway's flows for 3.35 s, until its leases lapse. If it still hears its peers and relays to them, one of three cuts stalled flows for 7.0 s, which is TCP's next retransmission. A gateway sees the same silence when an overloaded network drops heartbeats, and a failover then adds a storm, so no shorter timeout was tried.

Test: `gateway_is_the_last_resort_after_a_partition_until_it_can_serve_every_flow`.
