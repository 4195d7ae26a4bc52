# Payloads and stale holder entries

## Problem

An entry outlives its connection, and no gateway learns of a connection that opens through another. So the entry of a client's tuple can name the backend of an earlier connection, or a backend's earlier process.
A payload passed if its acknowledgment was within 4 MiB of the entry's tag, which is one such flow in 963. An outbound payload needed no entry at all: all 40 payloads of a crashed host's flows reached the host of its successor.

## What can be told apart

A holder claims a segment whose acknowledgment is between its `SND.UNA` and `SND.NXT`. A later connection's segment with such a number is, byte for byte, one that the earlier connection could send, and that must be delivered.
So no design passes less than one number in 2³² for an idle flow, or less than the bytes in flight for a busy one. The aim is an entry that is no weaker than that.

| option | result |
|---|---|
| A query for every payload | 1.7 times the work of an exchange, and it still passes the claim's range. |
| Tell all gateways of each SYN | A message to every gateway for each connection, which may be lost. |
| Only the exact number | Every segment of a duplex stream is a query. With `anycast` so is every request, since that gateway sees no response. |
| Also compare the peer's sequence number | lwIP repeats its initial number after a reboot, and its firmware repeats its first bytes, so the test would be void for the devices that reuse ports most. |
| The claim's range, from the peer's highest ACK, without a clock | It drops a reordered payload, which a holder delivers but does not claim. And a gateway that sees one direction needs a range ahead of the tag for good. |
| **The exact number, and a measured range while the connection is active** | Chosen. A stale entry is idle by nature. |

The range behind the tag is the sum of the holder's segments since its last pause of about 1 s, each rounded up to 1 KiB. The peer's ACKs cut it to the bytes in flight plus the holder's own 64 KiB for reordering.
A range ahead opens only when a claim shows that the holder's segments take another gateway. It is four times that claim's distance, and the tag then follows the peer's ACKs. Such a flow costs two queries in its life, against one before and another for each 256 KiB.
A client's SYN closes the range. What remains is a connection that is replaced through another gateway, gets another backend and returns, all within 1.1 s, and whose number is within the former one's range. `docs/guarantees.md` states it.

The time has 19 bits, so an idle entry's range reopens for 1.6 s in every 3.3 days. For a range of 1 KiB that adds one chance in 2³⁹, and for the largest one in 2²⁷.

## Cost

A tag grew from 4 to 8 bytes, so a cache line has four entries instead of five, and no spare word. A guess is now an entry without a holder, of which a bucket has at most one.
An outbound payload at a gateway that has seen none of its flow's segments needs a query, which the XDP program sends to the port's owner.

My first version of that let the program query for a grant that was not yet exclusive. No packet then reached a worker, so the grant never became exclusive, and bare ACKs were queries for good.
