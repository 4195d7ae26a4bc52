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
With the gateway crate in one unit, those rows differ by 0.03% and 0.3%. The agent's two bounds checks for each segment were not measured.

### The two paths with a backup

The release build still had the cost. `SessionCache::find` and `mark_idle` passed the heap's tables as trait objects, and were fast only if the compiler removed that dispatch. They now call those tables directly, as `touch` did.
One codegen unit would also do, but it serializes the crate's build, and a profile does not apply in another workspace.

The method is as above, one run each, but the calls that I counted differ, so compare only within a table. The baseline is the parent of `3c5073ae`, so the other columns include all later changes.

| path | baseline | `bbb6c975` | with direct calls | against the baseline |
|---|---|---|---|---|
| hit | 1,525 | 1,525 | 1,525 | 0 |
| plain hit | 1,843 | 1,854 | 1,857 | +0.8% |
| handshake | 15,883 | 15,941 | 15,925 | +0.3% |
| plain SYN | 4,074 | 4,110 | 4,110 | +0.9% |
| miss and its answer | 13,450 | 13,490 | 13,476 | +0.2% |
| plain miss and its answer | 10,146 | 10,228 | 10,152 | +0.1% |
| hit with an attached backup | 2,311 | 2,472 | 2,342 | +1.3% |
| miss with an attached backup | 5,956 | 6,387 | 5,958 | 0 |

### The XDP program

An interpreter ran the compiled program on one frame, with the maps of a running gateway of the XDP tests, and counted the BPF instructions up to the redirect. The frames are IPv4 with 100 bytes of payload, and no trace or flow log is on.
Each column is the difference to a build of `bbb6c975` without that code. A helper's call counts as one instruction, and no time was measured.

| path | instructions | trace | flow log | UDP service's counter | sequence check |
|---|---|---|---|---|---|
| between agents, inbound | 926 | 0 | 0 | 0 | -1 |
| between agents, outbound | 919 | 0 | 0 | 0 | 0 |
| plain TCP, from the peer | 919 | 0 | 0 | 0 | +15 (1.7%) |
| plain TCP, to the peer | 924 to 927 | 0 | +7 (0.8%) | 0 | +6 to 9 (1.0%) |
| UDP without affinity, from the peer | 1,822 | +9 (0.5%) | 0 | +14 (0.8%) | 0 |
| UDP with affinity, from the peer | 1,240 | +11 (0.9%) | 0 | +15 (1.2%) | 0 |
| UDP egress, from the server | 1,210 | 0 | 0 | +1 | 0 |
| UDP service, to the peer | 761 | 0 | -4 | 0 | 0 |
| UDP egress, to the server | 802 | 0 | -4 | 0 | 0 |

Nothing reaches 3%, so the program is unchanged. Bytes and the backends' metrics have no code in it, since the holders count them. The UDP service's counter and the sequence check are always on.
The counter also has one helper call and an atomic addition, whose time this count understates. The range for plain TCP comes from two runs, which differed inside `record_sent`.
