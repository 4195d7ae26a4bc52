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
