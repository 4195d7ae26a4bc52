# A flow is slow if no gateway works in both directions

**Found by** an independent model tester, in the simulator only. A device reaches only one of two gateways, and hears only the other. An upload of 10 to 49 kB then takes 14 to 203 s, and a download of 20 kB takes 32 to 53 s. No flow broke in those 14 cases.
With a third gateway that works both ways, each takes under 1 s.

**Cause.** Each end answers through the gateway that delivered its peer's segment, which here is always the one that cannot carry the answer. The holder copies an ACK to another gateway only from the sixth duplicate on, and new content resets that count. The device then follows that ACK to the gateway that it cannot reach. So each few segments cost six or more resends that reach the holder.

**Failed attempt.** Flows with a plain or anycast peer avoid the arrival gateway for 60 s after a loss through it. With that rule for all steered flows, the uploads took 6 to 13 s and the downloads 3 to 7 s.
But `migration_on_a_slow_link_completes_and_ends` failed: its flows behind a symmetric NAT were still proving their address 100 s after their last request. That was not traced, and an unrelated change of the refresh failed the same assertion.
The rule also costs a map entry for each flow that has ever moved, and changes every failover, for a fault that needs a one-way partition at every gateway.

**Test.** `known_issue_flow_with_a_different_gateway_for_each_direction_keeps_its_rate`.
