# A gateway with less CPU than its share

## The problem

[At full size](plain-site.md#on-many-machines), one gateway lacked CPU for minutes in two runs. Live flows broke, no lost flow was reset for 120 s, and the other gateways sent two to three times the queries and RSTs. This entry separates the causes. None of it has been run at that size.

## One lossy gateway stopped every reset

In the simulator, one gateway of six loses a share of its input and gets the rest 250 ms late. Another zone dies with 3,000 plain flows, which send through a healthy gateway, and is evicted 5 s later. Each cell is one run, with the counts of all gateways.

| loss | before | with the lapsed digest | and without relays to a lacking peer |
|---|---|---|---|
| none | reset within 4 s; 3,000 relays | the same | the same |
| 50% | 4 s; 8,500 relays | 4 s; 12,300 | 4 s; 6,200 |
| 70% | **none within 30 s**; 22,100 relays | 4 s; 13,000 | 4 s; 5,700 |
| 80% | none; 22,100 | 6 s; 15,300 | 4 s; 8,300 |
| 90% | none; 22,100 | 6 s; 15,300 | 18 s; 13,500 |

An RST needs proof that no peer knows a holder that this gateway does not. The proof for a peer with fewer leases required both to have the same *partially reachable* endpoints, at most 120. A lossy gateway's set differs in every report. Its reports already name its silent endpoints, so a gateway now ends those leases in its own digest and compares the result. Equal digests prove the same members and no further lease, so a wrong or incomplete list only costs time. That needed no new frame.

Any disagreement also made each gateway relay each denied segment to a peer, which searched again and sent an RST of its own. That explains the multiplied queries and RSTs. A peer that only lacks leases now draws no relay, until its next report or a lapse here.

The 18 s at 90% were not traced. That change cannot delay the proof, so the likely cause is another draw of the losses. A peer that lacks a *member*, such as a new backend, still delays resets until it has it.

## Lost flows at a saturated worker

The simulator's worker handles 16,000 datagrams a second, and gets 1,000 lost and 250 live misses a second for 6 s. The figure is the most live flows that waited, of which 500 are 2 s of arrivals.

| design | waiting |
|---|---|
| Before | 806, and growing |
| Only: no query for a copy that the same candidates have denied | 806 |
| Only: a worker that has been busy for 200 ms asks three candidates, and has no slot for a deep search | 390 |
| Both, but with one slot | 680 |
| Both, but with 128 slots again as soon as the worker is idle | 285 |
| Both, and four slots for 1 s after the saturation | 202 |
| That, and a late backend keeps its rank among the best three | 138 |

The last row is a bug that the count had hidden. A check of each flow showed that 3% never arrived. A backend that had once answered late was asked last, a postponed search never reached it, and so nothing cleared the mark. That may be the 1 to 2% of live misses that waited for seconds in the second full-size run.

After scaling, most holders are beyond the third candidate. So the limit of three applies only while most longer lookups fail.

### On real cores

Three XDP gateways have one core each, one for each zone, with 3,000 backends and 720,000 plain flows. A zone dies, modulo routers rehash, and 300,000 flows send within 4 s: a third is lost and a third misses. The machine's load average was 50 to 190, and the runs alternated.

| build | live flows over 2 s, of 96,000 | stall p50, s | stall p99, s |
|---|---|---|---|
| Before | 19,897; 29,816; 27,147 | 1.29; 1.08; 1.08 | 2.8; 2.7; 2.8 |
| The simulator's changes alone | 34,237; 36,967 | 1.27; 1.44 | 2.9; 3.2 |
| And a queued segment's copy is dropped before its candidates are found | 12,093; 3,829; 74 | 0.82; 1.09; 0.30 | 2.4; 2.3; 2.0 |

**The simulator's changes alone made it worse,** because the simulator charges only for datagrams. On a real core, scans of 1,500 backends took about 60% of the worker, most input was retransmissions of queued segments, and the new rule for copies scanned twice. Turns lasted 100 ms, and each started only 256 lookups.

Every run still violates P4, since the core is short of this load, and none broke a flow. The longest stall was 6 to 15 s in all builds: a live flow with an unlikely backend looks like a lost one until its search has reached that backend. That remains a known issue.

## SYNs

One core with 40,000 established flows got 140,000 plain connections a second, and carried 135,000 with retries. The XDP program dropped 1.9 million SYNs, the trunk lost nothing, and the longest exchange took 306 ms. So SYNs are already shed first, and a controller on the SYN-ACKs' delay was not built.

A host whose receive thread cannot even read its input drops before any program runs. Nothing here changes that. Withdrawing it would move its storm to the others, and all may be equally short.

## The weighted ranking is no regression

With 120 backends of weights 100, 200, 100 and 50, after a zone's eviction:

| ranking | queries for 6,000 live misses | for 6,000 lost flows |
|---|---|---|
| Other zones' backends with equal weights | 15,734 | 67,154 |
| By their weights | 6,052 | 67,154 |

## Overloaded registration

In the simulator, 24 gateways' answers reach 1,500 backends 3 s late, for 8 s. Each change affects only its own row.

| | before | after | change |
|---|---|---|---|
| challenges for each lease | 9.2 | 4.3 | A pass repeats at most 250, the earliest repeats first. Most of the rest probably answer heartbeats with expired nonces. |
| identifiers of relay hints to each peer | 2,980 | 1,847 | The peers' counts of leases bound how few gateways can have the named endpoints, whatever those report. The first page of 256 is still sent by all. |
| probes of a device whose refresh is unanswered, in 50 s | about 110 | under 40 | Its search sweeps all gateways only after eight horizons, or once a flow waits. |

The notices of three watchers also drew up to nine challenges from each gateway, and now one in each period. That run had no suspicion, so only a unit test covers it. A lower budget was rejected without a run: at 50% loss, repeats are what keeps the leases. The collapse of 40 real gateways on ten cores was not run again.

## The lab's routers

They named a restarted gateway after a fixed time. Supervisors now pass its readiness to every endpoint process. They also hash a plain server's SYN-ACK like its later segments.
