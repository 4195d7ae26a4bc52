# A seal that the XDP program can open

## Problem

To [recover a flow in the program](miss-path.md), it must open a backup. Version 1 has AES-GCM-SIV. The kernel offers its ciphers only to programs under a GPL-compatible licence,
and BPF has no AES, carry-less multiplication or rotation instruction.

Two constraints rule out most standard modes. No nonce is unique: many gateways share a key and restart empty, a session id has 48 free bits, and one id and address counter may seal two records.
And an IPv6 backup has two spare bytes, so a random nonce does not fit.

## Options

Only the chosen one was built. The other costs are counts of BPF instructions, at the measured speed of ChaCha20's.

| option | µs to open 64 bytes in BPF | |
|---|---|---|
| AES-GCM-SIV or AES-SIV in software | above 1 | Table lookups leak the key through the cache, and bitslicing does not fit ten registers. |
| ChaCha20-Poly1305, Ascon | about 0.5 | Both need a unique nonce. |
| A SIV mode of ChaCha20 and Poly1305 | about 1 | It needs four ChaCha20 blocks, and Poly1305 without a wide multiplication. |
| SIV with SipHash for the keystream too | 0.31, measured in the prototype | SipHash is no standard cipher. |
| **SIV with SipHash-2-4-128 and ChaCha20** | 0.3, from the profile | Chosen. |

SIV is a generic composition, proved for any pseudorandom function and any cipher that is secure under a random IV (Rogaway and Shrimpton, 2006). So the only choices made here are the parts and the encoding:

- The two keys are derived independently from the sealing key.
- The associated data has a fixed length of 13 bytes, so its concatenation with the record is unambiguous.
- 127 bits of the tag are the IV, as in RFC 8452: 96 as ChaCha20's nonce and 31 as its counter. With the nonce alone, two of a year's 10^13 backups would share a keystream with a probability of 1 in 1,000.

The combination has no RFC and no outside review. A unit test rebuilds it from the two libraries' public interfaces.

An IPv4 record with an outside end happens to be 64 bytes, one ChaCha20 block, so its layout did not change.

## Written once

The guess was that the `chacha20` and `siphasher` crates would not pass the verifier, and that both would have to be written again for BPF. They loaded unchanged. The linker needed a high inline threshold, so that
they see their constant lengths. `pumice-wire/src/seal.rs` is the only implementation.

## The key check

A gateway with the wrong key of the right id must not take its failure as evidence about a flow. So the last two bytes are a hash of the key.
Read as a plain field, it would turn one damaged byte into "not known yet" for ever, and the flow would hang instead of being reset. So it is outside the tag, and only a backup that fails both counts as another key's.

A gateway cannot tell a backup with a changed key check, a second changed byte and a matching CRC from another key's. Such a flow timed out, even if the other end's copy was intact.
Seeds 240995, 8085785 and 8151187 build one by damaging a backup twice, and it was the cause of every reset that came over 8 s late among those that I traced.

| option | verdict |
|---|---|
| A gateway calls it damaged once its peers confirm its key | Rejected. Two gateways with the same wrong file confirm each other, and would reset intact flows: P1 would pay for P5. `two_gateways_with_the_same_wrong_key_reset_nothing_while_they_are_the_whole_cluster` holds this. |
| The holder's key summary must agree too | Rejected. Those two gateways become ready and overwrite it, and a restarted TUN agent has none. |
| Heartbeats list the key checks in use | Not built. It is the next row's evidence, a period late and with a change of format. |
| **The holder keeps the key check as it arrived** | Chosen. It denies a copy whose check has changed as *damaged*, and the usual repair follows. It fits the padding of the key id, so a flow stays within 512 bytes. |

An endpoint that lies about its own copy can still make its own flow time out. So can a state file that is edited twice under valid checksums.
