# Review of the seal, migration, group keys and SYN cookies

By a reader that wrote none of them, from the code at `6c7ac2c` and against the [trust model](../docs/security.md#trust). It is a reading, not a proof or an outside audit.

## The backup's seal

No design error was found in the [construction](backup-seal.md).

| question | answer |
|---|---|
| Is it SIV? | Yes. The tag covers the fixed-length header and the plaintext, and is the IV. Cipher key, MAC key and key check have separate derivations. |
| Can two keystreams overlap? | Only with equal 96-bit nonces and adjacent 31-bit counters, about 2^-125 for a pair. The cleared top bit prevents a counter overflow. |
| Are session id, key id and address counter bound? | Yes, as header. A version 2 backup relabelled as 1 meets an independent key. |
| Can unverified plaintext leave? | It is decrypted in place before the constant-time comparison, but in a copy that a failure discards. A new caller must keep that so. |
| The key check is outside the tag. | Changing it with the tag turns "damaged" into "another key", so that flow times out instead of being reset, which misses P5's bound. One wrong key in 65,536 has the right check; the comparison of key fingerprints covers that. |

Its strength rests on the 128-bit output of SipHash-2-4, which has had less analysis than the 64-bit one.

## Address migration

The proof is sound against an off-path sender. The cookie binds session and observed address, the tag binds cookie and counter, a proof goes only to a listed gateway, and the two tags have
different keys. Nonces come from ChaCha8, so one handshake does not reveal the next. A replayed proof has a lower counter than the holder's.

| finding | weight |
|---|---|
| A probe that only renews a NAT mapping started `user_timeout`, so a flow that only read was reset while its backend was paused. | Seen on real processes, and fixed. |
| The keepalive tried one gateway for each doubling wait. With several dead, pushes took 14 to 16 s against a bound of 10. | Seen by the [independent check](independent-check.md), and fixed. |
| While only some gateways had activated a new key, a holder that had resealed dropped a migration sealed under the old one. | Found by reading, and fixed. |
| A holder accepts another address under an equal counter. | A gateway's entry can then stay stale until the device sends through it. No misdelivery beyond the device's former address. |
| One observed proof allows an offline search of the 64-bit key. | Outside the model, and an observer of the handshake needs no search. |

## Group keys

The derivations are separated, edited claims give another key, and a host's keys are valid in a heartbeat only from its address. Three limits follow from the design.

- A host's keys travel under the **group's** key. A member that can read another's packets learns them, which an individual credential never allows.
- They depend only on the group and the address. A former holder of an address keeps its keys until the cluster secret is rotated.
- A rotation keeps `hash_secret`, the first cluster secret. Its thief can still pass the check of session ids, which bounds floods, and predict placement.

The first two were [closed since](group-credentials.md#where-a-host-gets-its-keys), by a design that no second reader has seen. The third [stays](key-rotation.md#why-hash_secret-stays).

## SYN cookies for plain peers

By another such reader, from `plain/cookies.rs` at `47b70b6`. The construction is this project's own, with SipHash under a random key of each process as its only primitive.

| question | answer |
|---|---|
| Can a blind sender open a flow? | It must match the 12-bit MAC and decrypt to an offset of exactly 1, in one of two epochs: 2^-26, as the manual says. It may choose the 5 option bits, but the MAC covers them. |
| How often does a foreign segment veto a reset? | Two epochs, 2^-12 for the MAC and a half for the offset: 1 in 4,096 for each candidate. |
| Are MAC and keystream separated? | Yes, by the `Option` in a message of fixed length. Both bind tuple and epoch, so a sender's own cookies reveal nothing about another tuple. |
| Can a later segment open the flow? | Not within the first window, whose offsets are exact. A client can pass that window only after the flow has existed. |
| Is a cookie accepted once? | **Not always.** A spent cookie was remembered for `user_timeout`, but is valid for up to 120 s. With a shorter timeout, a late duplicate could deliver a closed connection's request again. |

`5f8828b` remembers a spent cookie while it is valid, and closes the cookie's window. Read again: the MAC now has 25 bits and covers the whole ISN, so offsets stay exact. A guess opens a flow once in 2^25, since two of
four offsets do, and a foreign segment vetoes once in 2^26. A client that sent beyond a window of 0 would be reset, which no conforming TCP does.
