# Tuple affinity for UDP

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

## What building it added

The model takes three things as given: that a gateway's acknowledgment means that its workers have the threshold, that a gateway with the evidence knows every backend, and that it is free to skip a silent one.

| question | chosen | rejected, and why |
|---|---|---|
| Acknowledging a threshold | Any accepted heartbeat that was built after the threshold rose. The controller adds a risen threshold to a short list beside the index, and publishes that before it answers | A heartbeat extension with a version: the echoed uptime already names the heartbeat. Rebuilding the index for each rise: a pass over all endpoints |
| A gateway that does not acknowledge | The backend waits for a lease and 1.5 periods, so a lapsed gateway's thresholds stay valid that long | Making the lookup wait: the target answers at once without a reservation, so only new flows wait, and recoveries ask on |
| Evidence that is four periods old | The backend also confirms only while every listed gateway accepts it. So a new backend that one gateway has not heard makes only provisional records | Waiting for evidence that is newer than the reservation, as an RST does: every flow would start provisional, and cost two lookups |
| The lookups' table | One of its own, with the index, the cache type and the scheduler of plain TCP | `LookupTable`: it has one segment for each lookup, and stages that lead to an RST |
| TCP first in one queue | While TCP's lookups are queued, all but 2,000 UDP lookups a second are dropped as they leave it | A class of its own: a queue in every holder of every site |
| A cancelled reservation | The opening has no packet. The packets follow it, come back, and start a new lookup three times at most | A timer with jitter |
| Idle time | Datagrams of either direction renew a record | Only the client's: a CoAP observer sends none |

### What the seeds found

1. **Relay hints were the wrong signal.** The first version relayed a new flow if a hint named a peer that hears a silent backend. Hints name only endpoints that at most half of the gateways reach, so one cut link among three gateways moved flows (seed 3). A silent backend is now disputed until every peer in contact lists it as silent or has no lease that this gateway lacks.
2. **A silent backend's threshold goes stale.** A gateway that had been isolated for 2.9 s heard one backend again, and did not list the holder, which had raised its threshold meanwhile (seed 209). Its peers were out of contact, so nobody disputed that. Once the 1.5 periods are over, a backend that cannot be skipped now blocks every new flow, and peers that fall silent with it dispute it for six periods.
3. A record that yields loses the reply that its server is preparing. The seeds allow that for flows that have moved.
4. **A record that never got a datagram took a flow back.** A partition began between an opening and its packet, the flow opened elsewhere, and a later lookup preferred the empty record (seed 1246). Such a record now ends after 250 ms, before any gateway may skip its backend.

Seeds 0 to 1399 then passed, each with six of ten kinds of fault.

### Changes of the configuration

- **A record belongs to a tuple and a service.** When an address passed to another service, cached entries kept leading to the former backends if their credentials listed both names, while lookups asked only the new ones. Both records were confirmed, so flows alternated for as long as they sent. Queries and held packets now name the service, and a record of another service counts as absent until an opening replaces it. Clearing the caches would not have sufficed: a backend that offers both services would still answer with its former record.
- **A flow's own reply record is no collision.** After a change from `"none"` to `"tuple"`, it made the new record take a substitute client port.
- A change of `affinity` moved most flows once, because datagrams without affinity were placed by the tree search. Both modes now use rendezvous, which thresholds need. Its scan is linear in the backends, but a change of backends moves only the datagrams that must move.

### A backend that was given up

After `holder_timeout`, gateways confirm records without a silent backend. If that one returned, a tuple had two confirmed records, and no lookup ever asked both. Making a record provisional is always safe, so the backend now does that for all its records whenever it may have been given up: at a restart, and when a gateway answers that has not done so for 20 s. The rule for each gateway covers a partition in which both sides kept one. The model lets a backend revoke at any step, and its properties hold in 2,915,270 states.
A gateway that has run for less than 20 s is exempt if another has answered meanwhile, so that adding gateways costs no lookups. The first version exempted those in the state *starting*. But if all gateways are replaced at once, the new ones are ready before any backend finds them, so every record became provisional just before the storm. The answer now has a flag, which fits the padding because it never accompanies `min_epoch`.

| how the backend knows the timeout | why not |
|---|---|
| In each heartbeat's answer | Every heartbeat of every site is padded to the longest answer, and each service may have its own timeout |
| In the opening | It is stale after an edit during the absence |
| Revoking as soon as a gateway may skip it, after 4.5 s | Any brief outage of all gateways would end in a storm of provisional records, each of which asks all candidates |
| **A constant, which gateways also wait for** | Chosen. A `holder_timeout` below it only keeps records provisional for longer |

### Closed ports

Only a reply cleared a record's first refusal, so two closures of 0.3 s, 4 s apart, ended flows whose server had accepted their datagrams in silence. A datagram without an error does not show an open port, because Linux sends one error a second to each client address. Judging by each record would therefore keep the flows behind one NAT address at a closed port. So closures are tracked for each server port: one ends if a datagram draws no error although the port's latest is 1.5 s old. Two closures with less time between them still count as one.

### The storm

300,000 flows at 100 backends reach one worker within 250 ms. A datagram costs it 1 µs and a frame 0.25 µs. Nothing is echoed.

| version | same backends | doubled backends |
|---|---|---|
| Every timeout repeats all queries and frees the slot | 1.45 s | 12% delivered after 10 s |
| Only lost queries and probes are repeated, and only a silent endpoint frees the slot | 1.45 s | 3.91 s, 5.1 queries for each flow |
| A worker with 256 lookups also asks one candidate, and two more for each denial | 1.45 s | 3.77 s, 4.7 queries |
| So does one with unread input | 1.45 s | 2.41 s, 2.4 queries |
| A busy worker asks a likelier candidate before a target that has denied most recent tuples | 1.45 s | 1.45 s, 1.002 queries |

The first collapsed, with 13 million queries: answers took over 100 ms, and each timeout repeated their queries. Asking in stages only for lookups that had waited in the scheduler did not help, because the backlog was in the socket.

A flow costs 2.5 µs to read and forward, and each query 2.5 µs, which accounts for every row. Staging alone cannot get below two queries, since that is the holder's expected rank once the backends have doubled. What the rank ignores is that a young backend holds few flows. So each worker keeps a score from -8 to 8 for each backend, of the tuples for which it was asked first. If the target's is negative, the best candidate with one above 4 gets a query before the target, which takes no part in the reservation. In a flood of new tuples every score is negative, so it costs nothing. Ordering by the heartbeats' flow counts would not have shown which flows are sending. Sending the packet instead of the first query would halve the cost of a hit, but bypasses the scheduler, and lets a provisional record end a lookup; it was not built.

That storm had only flows from before the doubling. With half of them replaced since, it took 2.01 s and 1.8 queries, because each round still asked young backends in the order of their draws. Rounds now begin with the backends whose score is above 4. With only that change, a smaller storm took 2.8 queries: a target that guesses passed over was never asked first again, so its score could not recover. Its later hit now counts too.

| flows opened since the doubling | the newest send first | shuffled |
|---|---|---|
| 10,000 | 1.46 s, 1.02 queries | 1.48 s, 1.04 |
| 75,000 | 1.47 s, 1.01 | 1.61 s, 1.22 |
| 150,000 | 1.47 s, 1.01 | 1.77 s, 1.43 |
| 225,000 | 1.48 s, 1.01 | 1.71 s, 1.34 |

Without the late hit, the shuffled column was 1.51, 1.55, 1.65 and 1.73 s.

A new flow's first datagram waits 2 round trips at the median with 3,000 backends, and 3 if its backend must raise its threshold. The maximum over versions was 4.7 at a round trip of 0.5 ms and 3.8 at 2 ms, since two heartbeats are at least 2 ms apart. A busy worker should add about log2 of the candidates, which was not measured.

### Still open

- Any silent backend makes every new record of its service provisional, so under constant churn none is confirmed. Those flows keep their backends, but each recovery asks all candidates.
- A storm of provisional records, or of clients that have moved with learned connection ids, asks all candidates or most backends. Neither has been measured.
- The storm has not been compared with plain TCP's on one machine.
