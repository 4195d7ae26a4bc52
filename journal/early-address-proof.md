# A proof of address in the first resend

The first design could be replayed, and was not built. [The second](#binding-the-proof-to-its-segment) is in the product.

## Problem

A device behind a NAT with a port for each destination has a new address at each gateway. After a failover it therefore costs a challenge and a proof: one more outside round trip, and two of the five datagrams that the survivor cannot bundle.
A prototype put an `AddressProof` without a cookie into the first resend, valid only for another port of the same IP address. On eight busy cores the stall's p99.9 fell from 836 ms to between 532 and 664 ms. It ran no simulator seed.

## Replays

The cookie binds a proof to the source that the gateway saw. Without it, the tag shows only that the device wanted to move. The attacker here has seen one such resend but not the handshake, and can send from the device's IP address: it shares a carrier's NAT, or forges the source.

| replay | with a cookie | without |
|---|---|---|
| from another IP address | The cookie fails. | The holder demands a signature, which the proof lacks. |
| from another port, ahead of the original | The cookie fails. | The flow moves to that port, until the device's next segment is challenged. |
| the same, after the original | The cookie fails. | **It moves the flow too,** since a holder stores a `Repair` with its current counter. Repairs of damaged backups need that. The device does not notice, and an idle one never corrects it. |
| of a proof that went to a dead gateway, or that a NAT with one mapping did not need | none is sent | It stays valid until the flow's next migration, which may be hours later. |
| after a later migration | The counter is old. | The counter is old. |

That attacker knows the session id and the sequence numbers, so it can already forge segments and resets. What it would gain is to receive the flow's later segments, or to lose them silently. Today that needs a recording of the handshake.

The third row can be closed. The gateway must check the proof against the holder's record and not the device's copy, and accept it only if that record still has the previous counter. The proof must then wait with its segment for the query, for example in a TCP option.
That also keeps it inside the scheduler's window, which the prototype bypassed. It saves the challenge, but not the query. The second and fourth rows remain.

## The counter

Without any attacker, one counter must never name two addresses, and the device must know which address the holder has. Otherwise a push to an idle device goes to a mapping that expires, which breaks P1.

| the device raises its counter | trouble |
|---|---|
| when it sends the proof | Every NAT then migrates at every move, also the common one with one mapping, and leaves the XDP program's path. A needless timeout costs two migrations, which is how [a slow link livelocked](bugs/migration-livelock-on-a-slow-link.md). |
| when an answer shows the new counter | After a needless timeout, the original is answered through the first gateway while the second may still use the proof. The device must then remember the proof's gateway, and on leaving it unanswered raise the counter and probe. |

The second form is safe, but a needless timeout still costs a migration behind any NAT. A device cannot tell the two kinds of NAT apart before its first failover.

## What would make it cheap

A device that compares the address hashes of two gateways knows whether its NAT has a port for each. Only those devices would send the proof, and they migrate at each move anyway, so they could raise the counter at once.
That comparison costs one keepalive to a second gateway after each change of network.

## Binding the proof to its segment

The flow already has a number that both ends know and that never returns: the sequence number. The tag covers that of the device's oldest unacknowledged segment, and the holder takes the move only while it still expects that segment, and only from the counter in the tag.

| replay | result |
|---|---|
| from another IP address | The gateway challenges it. |
| after the original | The holder has acknowledged the segment, or has the next counter. |
| of a proof that was lost, or that the NAT did not need | It expires with the segment's delivery by any path, so within the failover. |
| from another port, ahead of the original | The flow moves. But the ACK that the device awaits then goes there too, so its next resend is challenged and moves the flow back. |

No proof in one message can close the last row, since the device does not know its port. It needs a sender that reads the flow as it passes and shares its IP address. One that can also forge a datagram to the device could already forward a challenge, with the same result.

The same condition solves the counter. If the holder has moved the flow, its first ACK of the segment has the new counter, so the device cannot end its wait without learning it. If it has not, the counter never changed, so a NAT with one mapping and a needless timeout cost no migration.
A challenge during that wait skips one counter, so that none names two addresses. The device need not know its kind of NAT, and no keepalive to a second gateway was needed.

The move is a frame of its own, since a holder of 0.3.1 would store a `Repair` without the condition. It skips that frame, and a challenge follows after 200 ms.

| stall p99.9, ms; gateway µs a flow | with a challenge | with the proof | without a NAT |
|---|---|---|---|
| 25,000 flows on one core of a busy machine, single runs | 635; 21.6, and 557; 20.3 | 369; 14.7, and 334; 14.0 | 241; 10.8 |
| `storm-nat`, the median of three runs alternating with 0.3.1 | 1,045; 34.1 | 569; 19.6 | 396; 13.8 |

**Not covered.** The XDP program opens the holder's answer itself, so the worker never sees the nonce, and challenges. Keeping such misses from the program would slow the storms of the more common NAT with one mapping.
A flow that moves without a timeout, as in a drain, is challenged too. Neither has been measured.
