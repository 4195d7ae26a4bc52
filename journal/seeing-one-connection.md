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
