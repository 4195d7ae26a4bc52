# Tuple affinity for UDP

This design is model-checked, and not built. `affinity = "tuple"` is refused until it is.

## Problem

A DTLS or QUIC flow must keep its backend through gateway deaths and scaling. As for plain TCP, the backend holds the flow, and its threshold lets a gateway find it. But a datagram does not say whether its flow is new. So a gateway that finds no holder opens the flow, and two gateways with different views can both do so.

## Placement

1. On a miss, the gateway asks its preferred backend, the **target**. That answers "confirmed", or it **reserves** the tuple and returns the reservation's number.
2. The target reserves only once its threshold covers the tuple at every gateway that has it in lease, **or to which it has sent a heartbeat that could still start one**.
3. Only then does the gateway list the other candidates and ask them. A query cancels any reservation that it meets.
4. If none holds the tuple, the gateway opens it at the target, with the number. The target takes it only if that reservation is still there.
5. A gateway that has just started opens nothing until it agrees with a warm peer or has listened for a lease.

## Two holders

A gateway cannot wait for a silent backend as it does before a reset, since every new flow of the service would wait too. So it skips that backend, and a partition can give a tuple two records. No design avoids that while new flows open on both sides.

The first draft repaired this at the old holder. It marked its records as lapsed when it came back to a gateway that had dropped its lease. That leaves a case open. Let G0 lose backend A, move the flow to B and die, while G1 hears both all along. To A this is an ordinary gateway death, after which it must keep its records. So both stay, and each gateway uses the one that it asks first.

Only G0 knew that it had skipped a backend, and B is the only survivor that it told anything. So the knowledge belongs in B's record:

- A record is **confirmed** only if its lookup had the evidence on which a gateway resets a TCP segment: no silent candidate, a full history and a settled cluster. Any other is **provisional**.
- A provisional record answers a query, but ends no lookup by itself. While it gets datagrams, its backend asks a gateway for a new lookup with itself as the target. That confirms it, or finds a confirmed holder, to which it yields.
- The backend asks, and no gateway's cache has the state. A cache entry may outlive one record and lead to the next.

Lapsed records are then not needed, and neither is a rule for a backend's return.

## The model

`tuple_affinity` has one tuple, two gateways and two backends, three lookups and two faults. Gateways restart cold, and the last frame of a lookup may outlive its gateway. Leases end and return through heartbeats in flight, and lookups, reservations and records time out at any step. It takes from `plain_resets` that a gateway with the evidence knows every live backend.

In all 2,393,848 states:

- At most one record is confirmed, also during a partition.
- There are two records only if a warm gateway has failed to hear a backend. So gateway deaths alone never give a flow a second holder.
- Once leases and evidence are back, the provisional records' lookups leave exactly one record.

The model reaches the open case of the first draft, and two provisional records. Without any one of its ten rules, it finds a violation within 17 steps. The heartbeat in flight of step 2 was not in the first draft: a lease that starts from a heartbeat older than the reservation lacks the threshold, and its gateway confirms a second holder.

## Costs and open points

- The flow that moved to B moves back if A returns with its record, although its newer session is at B. Letting B win would need a step that deletes a confirmed record, which the model lacks.
- For `holder_timeout` after a gateway is lost, every new record is provisional. Each then costs one more lookup, and its recovery asks all candidates instead of one. Pace those lookups below first queries and TCP.
- The model treats a silent backend as a candidate for every tuple. Its last known threshold may narrow that only as rule 4 of the resets does.
- While two provisional records cannot be confirmed, gateways may disagree. Preferring the more recently used one narrows that, and is not modelled.
- It has no third backend, no rejection by an overloaded target, and no restart of an agent. A restored record must keep whether it is confirmed.

## What exists for it

`Part` carries any new frame with a packet, and frames 157 to 169 and the heartbeat's tags 14 and 15 are free. `DatagramForward` toward a backend has no offer, so it suits a cached holder, whose agent would return an unknown tuple. `DatagramDirect` has the record's lifetime, which connection ids need. A mapping's slot in the state file has a magic of its own, and a record can take another.
