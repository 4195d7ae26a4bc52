# Behind routers, other gateways' connections starved a slow gateway's flows

**Found by** the overload model, and left as a [limit](../endpoint-overload.md#what-remains). An independent model tester noticed that the limit had left the documents with no rerun. It still showed.

Four of 40 gateways get twice their capacity for 140 s, behind 5 s of queue. The figures are for the default threshold of shedding, and then for one that is scaled to the model.

| build | flows broken | longest stall | connections completed |
|---|---|---|---|
| before | 5; 9 | 119 s; 104 s | 263,762; 259,795 |
| with [detours](../../docs/development/architecture.md#failover-and-overload) after three timeouts | 1; 0 | 118 s; 89 s | 263,602; 260,306 |
| with this fix | 0; 0 | 7.5 s; 7.2 s | 261,626; 266,273 |

At four times the capacity, with the scaled threshold, 4 flows broke before and none with the fix, whose longest stall was 8.8 s. Real processes did not show it: with one of four gateways stopped for 99.5% of the time, no flow broke, and the longest wait was 16 s.

**Cause.** Routers hash each direction by itself. A slow gateway refuses its own SYNs, but still gets its share of what backends send on the connections that the others admit. That alone fills it, through the priority socket.
With detours, every listed stall above 60 s was of a device that sent first and whose datagrams hashed to a slow gateway. A device cannot move.

**Fix.** When a detour gets a flow its answer, the routers' choice has failed while the peer was alive. For the next 60 s that endpoint sends each flow that it accepts through the gateway that delivered the SYN.
A gateway's load then follows what it admits. Like any detour, this one ends at the flow's first loss.

**Not used.** Withdrawing the route could cascade. Always answering through the admitting gateway would take the choice from the routers in normal operation too.

**Cost.** One entry in the map of detours for each such flow, and a lookup in it for each of its segments; not measured. Routers that are slow to drop a dead gateway start those 60 s too. In a lab run with two kills, a drain and a pause, the longest recovery was 1.63 s against 1.32 s, in one run each.

**Limit.** Flows with plain peers, and the flows that an inside endpoint opens, start at the anycast address as before.

Test: `slow_gateways_behind_routers_serve_their_devices_at_twice_the_capacity`, whose longest stall is 32 s without the fix.
