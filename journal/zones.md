# Zones

## Problem

With three zones and no notion of them, two thirds of the traffic between gateways and backends crossed a zone's border. When one zone was cut off for 20 s, flows stalled for 27 s although their client, their backend and some gateway still reached each other: they had been placed through a gateway of another zone.

## Placement

| option | for | against |
|---|---|---|
| Two balancers for each service, local and remote | The usual design | Every caller needs a second step: the pick, the walk after a rejection, the second choice under saturation, and the first candidate of a lookup |
| **Scale the weights in each gateway's one balancer** | No caller changes. A remote backend with weight 1 beside local ones with 2^30 is last in every order, so it is the fallback | The trie's fallback scan, after eight unusable picks, ignores weights and so zones |

A plain flow's lookup stays correct under any weights, since a backend's threshold covers the draws of whichever flows it has accepted.

A gateway cannot see how much traffic the other zones get, and exchanging rates would add a control loop. So it takes a zone's share of the ready gateways for its share of the flows, which is what ECMP gives.
Spilling exactly to the mean load would send a sixth of a zone's flows elsewhere for one backend of six that restarts. The tolerance of 1.25 keeps zones within 20% of balance entirely local.
The excess goes to zones in proportion to their surplus, not to their weight: otherwise a zone that is itself short would receive some.

## Endpoints

An inside endpoint ranks gateways by health, then by zone, then by hash. Only a flow's first move prefers the zone too. Later moves must reach the other zones soon, because the fault may lie between the local gateways and the peer.

## Measurements

`pumice lab run --xdp scenarios/zone-eviction.toml` has 6 gateways, 300 backends and 1.2 million plain flows. Each row is one run of a release build, on a shared AMD EPYC with 32 cores.
These runs had routers that kept a backend's replies in its zone, which the lab's inside endpoints now do themselves. The target was 10 s.

| run | load average | lost flows | time to the RST: p50, p99, max | queries a flow | promises |
|---|---|---|---|---|---|
| with a second round for every flow | 40 to 66 | 399,334 | 14.5 s, 33 s, 37 s | 70 | 6 of the new flows waited 2 s (P4) |
| [without it](evictions.md#senders-that-have-backed-off) | over 100 | 399,334 | timeouts | 35 | invalid: the generator was 0.9 s late, and leases lapsed. P1 and P4 failed, and P2 for 18,760 new flows |
| the same, a quarter of the flows | over 100 | 99,709 | 3.8 s, 5.9 s, 7.2 s | 29 | held |
| the same, all flows | 35 to 50 | 399,334 | 4.4 s, 7.1 s, 15.9 s | 29 | held |

In the last run, 99.9% of the flows were reset within 7.9 s. The rest, and the failures of P2 in the invalid run, are not explained.
A later run of a quarter of the flows, with the scenario's own `ecmp` and a debug build at a load of 50 to 91, took 3.8 s, 10.4 s and 18.9 s, and the promises held. The cause of that longer tail was not isolated.
An overloaded variant ran after a gateway had begun to cache a plain client's backend only at its SYN-ACK: 200,000 flows and 100,000 reconnections, a debug build, and everything on two cores of a machine at a load of 65 to 93.
P2 held for all 218,745 established flows, which fits that fix as the cause, but one run does not prove it. The run was far beyond capacity and invalid: the generator was 0.9 s late, 18,745 reconnections succeeded, and stalls exceeded the `user_timeout` of 40 s, with 151,964 violations of P1, 40,073 of P4 and 60,565 of P5.
The lab counted 1.2% of the inside bytes across zones with agents, and 20.5% in the table's last run, which includes the queries for the dead zone's flows.

On Linux's TCP (`crates/pumice-cli/tests/plain/zones.rs`), a zone that was cut off and lost a gateway served 20 exchanges and 20 new connections in at most 63 ms. After a zone's eviction, the last client that had backed off was reset in 2.15 s.

### Why some reconnecting devices wait 2 s

A SYN that was shed was repeated after 1 s, so the built-in TCP took no sample of the round trip (Karn's rule), and its timeout stayed at 2 s. One more loss then cost that timeout, which matches the waits of exactly 2,005 ms.
`answer_to_a_repeated_syn_measures_the_round_trip` isolates it, and failed with 2,000 ms. The timestamps count bytes and not time, but each copy of a SYN now has the next value, and an echo of the latest gives a sample.
Without timestamps, or if the first copy is answered late, the backoff remains, as RFC 6298 requires.
