# A proof of address in the first resend

**Not built.** This file has the design and its analysis, so that an implementation can start from them.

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
