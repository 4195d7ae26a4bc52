# Seeing and ending one connection

## Problem

In a trial as an operator, `pumice flows` listed no plain flow, and no command could end a connection. A gateway's table is a cache, and for a plain flow it has only a fingerprint.

## Listing

| option | verdict |
|---|---|
| Store tuples in the gateways' tables of holders | It multiplies the table that the XDP program reads, and still misses idle flows. |
| Let the command ask every gateway | The same, and gateways do not know each other's admin addresses. |
| A snapshot of the matches at each endpoint, read in pages | It gives an exact count at once, but needs a pass over a million flows in one turn, memory for each reader, and a timer. |
| **Ask the holders, with a cursor** | Chosen. An endpoint keeps no state, reads at most 4,096 entries for a request, and answers with one datagram. |

The cursor of TCP is the slab index. UDP's records are in a hash map, which has no stable order. Their timers are ordered, and an entry only moves to a later timer, so a listing that follows them misses nothing and needs no second index.
A holder does not know the addresses of a flow between agents, since they are in the sealed backup. It sends the backup, and the gateway opens and filters it. So a search for one device transfers every such flow. Plain flows are filtered at the holder.

## Closing

An order with a filter would be one frame for each endpoint. But it would end flows that began after the count was shown, and its replay would end later ones. So the order names each flow, a connection by its tuple and its serial number, and is idempotent.

## Tracing

A worker keeps up to four traces, and each place that counts a decision also offers it to them. The command polls one gateway, which polls the others over the control addresses.
Each poll renews the trace for 5 s, so no gateway has a subscription to cancel, and one that starts meanwhile joins at the next poll. Equal decisions of one poll are merged, or a stream of UDP would fill the batch.

The XDP program passes SYNs and failures to the workers anyway. It decides two things alone:

| decision | option | verdict |
|---|---|---|
| Any | A ring of events from the program | It needs a branch at each exit, in a program that is near the verifier's limit. |
| Placing UDP | Give the workers all UDP during a trace | A trace could overload a gateway. |
| | **A second bitmap beside that of the inner prefixes** | Chosen: one load and an OR, and no branch. |
| Recovering a plain TCP flow | **Withhold the program's permit during a trace** | Chosen, since it needs no change of the program. A failover during a trace runs at the workers' rate. |

## Bytes, duration and cause

| option | verdict |
|---|---|
| Count in the gateways | The XDP program would write for each packet, and a failover would lose the count. |
| Subtract the sequence numbers of the SYN and the FIN | They wrap at 4 GiB, and a timeout has no FIN. |
| **The holder counts, and reports the end to any gateway** | Chosen. It knows the cause, too. The report is not acknowledged, and no answer about a holder depends on it. |

The counts are in a table beside the flows, which stays empty unless an answer to a heartbeat asks for them. Refusals are limited to 100 lines a second for each worker, since anybody can cause one and retention would evict the records of flows.

## Cost while unused

Instructions inside the worker's handlers, by Callgrind on the release examples `gateway_cost 30000 10` and `plain_cost 10`, one run each. The figures are for one packet, or for one connection's SYN and SYN-ACK.

| path | before | after | change |
|---|---|---|---|
| hit | 1,394 | 1,394 | 0 |
| plain hit | 1,545 | 1,551 | +0.4% |
| handshake | 15,479 | 15,519 | +0.3% |
| plain SYN | 3,775 | 3,809 | +0.9% |
| miss and its answer | 10,613 | 10,565 | -0.5% |
| plain miss and its answer | 9,605 | 9,540 | -0.7% |
| hit with an attached backup | 2,112 | 2,246 | +6.3% |
| miss with an attached backup | 5,827 | 6,180 | +6.1% |

The first guess for the last two rows was the hook in `cache_session`. The profile showed unchanged code instead: the new modules had moved the compiler's codegen units, and it no longer inlined the cache's `find_position` behind a trait object.
With the gateway crate in one unit, those rows differ by 0.03% and 0.3%. The agent's two bounds checks for each segment, and the XDP program's one load for each UDP datagram, were not measured.
