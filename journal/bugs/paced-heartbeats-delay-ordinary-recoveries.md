# Paced heartbeats delayed ordinary recoveries

**Found by** an independent model tester, in the [fix for a shortage of CPU](cpu-shortage-sustains-itself.md). No release had these bugs. The real processes were debug builds on a busy machine, with three gateways and 3,000 backends. "Before" is the commit before that fix.

## Flows waited 3 s after all gateways had restarted

The gateways were down for 5 s. In two runs, 31 and 47 of 600 flows broke P4.

**Causes.** Endpoints paced their retries whenever the period exceeded 1 s, which it always does beyond 2,000 endpoints. And the restarted gateways took the repeated heartbeats of the registrations for congestion.

**Fix.** An endpoint paces a retry only if some gateway has answered since the previous heartbeat, and paces a watcher's by the watcher's period. A gateway counts no repeat in the first second of a lease.

| build | longest recovery, s |
|---|---|
| before, and 0.4.0 | 0.70 to 1.14 |
| with the bug | 3.21; 3.11 |
| the endpoints' change alone | 1.71; 1.78 |
| that, and the former interval for starting gateways | 1.69 |
| that, and the former interval of catch-up challenges | 1.71 |
| that, and no paced retry at all | 1.47 |
| that, and no pacer | 0.87 |
| both changes | 1.15 and 1.33 beside 1.14 before; 0.83 and 0.86 beside 0.70 |

Tests: `flows_recover_within_2_s_after_all_gateways_restart`, `repeated_heartbeats_of_registrations_do_not_lengthen_the_period`.

## New flows went to a crashed backend for over 4 s

An outage of 1 or 2 s makes all heartbeats late, so the period grew fourfold. A congested gateway also stopped watching, so nothing noticed a crash for 1.5 of those periods.
After an outage of 2 s and the crash of a tenth of the backends, the lab counted 113 violations of P6, and connections took up to 1.1 s. With the fix it counted none, and they took up to 8 ms.
In the simulator, the last offer to a crashed backend came after 7 s, and after 28 s with the period of 10,000 endpoints.

**Fix.** Watchers keep watching under congestion. Their peers still send no challenge then.

**Cost.** A late endpoint draws up to seven challenges from each watcher. The shortage on real processes lost no flow with or without these changes, in two runs each on busy cores. Its p99.9 was 11.7 and 13.2 s with them, and 5.5 and 16.3 s without. Beside the second pair, the commit before lost 4,671 flows.

Test: `new_flows_leave_a_crashed_backend_within_4_s_after_a_short_outage`.

## Healthy gateways withdrew beside a congested peer

The changes above made `longer_leases_of_a_congested_peer_withdraw_no_gateway_when_most_backends_die` fail. The peer's period had doubled to 12 s, and the gateways withdrew after 25 s, which matches a last report of 6 s.
A gateway now assumes the longest possible period once a report shows a peer with 1.5 times its own. So it withdraws later while a peer is congested. A first doubling that no endpoint has reported is still unknown to it.

## Open

These were seen only in the simulator, and have expected-failure tests in `paced_heartbeats`. No fix was tried. The root of the first three is that the pacer cannot tell loss or an outage from a queue.

- With 20% loss and the period of 10,000 endpoints, a crashed backend gets new flows for 6 s, against 2.3 s before.
- After an outage of 2 s with a period of 1 s, it does for 6 s, against under 1 s before.
- The end of some outages refuses new connections for about 1 s, since leases return over more than two samples.
- After a pause of its watcher, it gets them for up to 21 s, also before. Probably the late answers delay the heartbeat that reinstates this watcher, while its substitute is released at once.
