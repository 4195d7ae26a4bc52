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

## The peer's sequence number

The range still passed up to one later connection in 1,000, whose sequence number showed that it was another. An entry now also has the **region** of the peer's latest sequence number, in units of 4 MiB. A segment that does not acknowledge the exact number must be in that region or an adjacent one, and moves the region along. So an upload costs no query, nor does a retransmission of Linux's whole default send buffer.

| where the 10 bits could come from | result |
|---|---|
| A hash of the region added to the tag's number, like the incarnation | It needs no bit and passes the test, but only permutes the numbers: a random segment matches as often as before |
| The tag's time | An idle entry's range would reopen 1,000 times as often, and lwIP's repeated sequence numbers would pass it |
| A third word, with three entries in a cache line | A third more memory. By calculation, a half-full table would evict 6% of its flows instead of 4% |
| A second table | Another cache miss for each segment of a duplex stream |
| **The fingerprint, which keeps 22 bits** | Chosen. By calculation, one pair in two million flows of a full table shares an entry, and costs queries. Its payloads must still match the numbers. UDP has no numbers, and keeps 32 bits |

The gateway's check alone would have changed little while the former connection lives: its holder claimed any segment that acknowledged bytes in flight, so the query would have released the payload. It now needs a sequence number within 32 MiB, as it did for restored flows.

What still passes has both numbers near those of a connection that was active in the last 1.1 s. With random initial numbers that is 3 in 1,024 of the former cases: at most 3 flows in a million, and 1 in 20 million with 64 KiB in transit. The former connection could send such a segment itself, as far as a gateway can know without the windows' scale. A client that repeats its initial sequence number, and has sent less than 4 to 8 MiB, gains nothing.

| instructions for one packet | before | after |
|---|---|---|
| worker, from the peer | 1,498 | 1,509 |
| worker, to the peer | 1,474 | 1,482 |
| XDP, `record_received` | 76 | 94 |
| XDP, `record_sent` | 73 | 86 |

The worker's are from one run of Cachegrind on a variant of `plain_cost` with 10,000 flows. The program's are BPF instructions in an interpreter, for the second slot of a bucket. The functions on those paths have about 1,400 and 1,000 in all, not all of which run, and the program's time was not measured.
My first version took 108 and 115 in `record_received`, since it rebuilt the entry for every segment and spilled registers. An unchanged region is now a branch of its own.
