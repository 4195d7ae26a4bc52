# A site of plain devices, through the loss of gateways and of a zone

## The problem

The full size had passed only with agents at both ends, in one zone. `scenarios/plain-site.toml` has what a real site has: 12 million devices of which 82.5% are plain, three zones, unequal weights, one service with 1,500 backends, and a backend replaced each second.
Two gateways die with a storm each. Then come a configuration change, a rotation of the secret and ten restarts, and at last a zone dies.

## On one machine

The machine has 32 cores, and other work kept its load average between 100 and 170. A run got about 25 of them. Each row is one run.

| run | result | cause, and what followed |
|---|---|---|
| 40 XDP gateways and 3,300 endpoints on ten cores | Not registered after 70 s | [The lab's `fork`](#the-start-that-never-ended). With the fix they registered in 13 s. |
| `plain-site-quarter` | **Failed** P1 for 21,928 flows, P2 for 3, P4 for 2.3 million and P5 for 231; invalid | The machine was saturated from the first second of the 100,000 connections a second, before any fault, and the trunk dropped 2 million datagrams. No lost flow was reset for 115 s, because the cluster was younger than `holder_timeout`. The scenario now sets 45 s. |
| The quarter with 750,000 flows and 20,000 connections a second | **Failed** P4 for 7 flows with lwIP's timers | The emulated routers named a restarted gateway after 0.5 s, and it was ready after 0.97 s. A real one announces itself when it is ready, so the scenario now has `announcement_delay`. |
| 40 gateways and 3,300 endpoints, with 600,000 flows and 10,000 connections a second | Collapsed while the flows opened; **failed** P1, P4, P5 and P6; invalid | That topology takes 20 cores when it is almost idle: half for the trunk's 80 threads and the receive threads. |
| The quarter's topology with all 12 million flows, and 10,000 connections a second | No verdict: stopped after 300 s, at the end of the sweep | It opened 110,000 flows a second, went through every event, and reset 3.7 million lost plain flows with 130 million queries. One surviving gateway of five had 209 MiB. |

## The question for many machines

One machine carries either the flows, or the rate of a fifth of the quarter, or the topology, and no two of them. So it cannot say:

1. whether 40 gateways keep the promises through these events at 400,000 connections a second, where every lookup has the candidates of three zones and 1,500 backends;
2. how long the stalls and a zone's resets are when no gateway shares its cores with the load generator;
3. what a gateway then needs in CPU and memory.

The smallest cluster that has carried this load is that of [the last runs](storm-phases.md): 40 VMs of 4 cores and 22 of 8.

The third run's VMs lost twice as much time to their hosts as the second's, so it could not show what weighted ranking gains. The fourth starts five spare gateway VMs, and leaves out the five that lose the most in a first test.
