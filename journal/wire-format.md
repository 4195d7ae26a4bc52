# The wire format

## Problem

A kernel traversal costs about 4.5 µs a datagram on loopback here, send and receive together. A cache lookup costs
tens of nanoseconds and a seal a few hundred. So the format has to let many packets, queries and answers share a
datagram, while a packet from a lone device stays simple enough for an XDP program to translate in place.

## Decisions

| question | options | choice and reason |
|---|---|---|
| Inner packet | a private transport header (about 30 bytes); real IP and TCP (56 bytes with the option) | Real headers. They cost 26 bytes, and they let Linux's TCP be an endpoint and Wireshark check us. |
| Framing | one message a datagram; type and length before each | Frames, at 3 bytes each. A 1,232-byte datagram takes 109 queries, or 13 IPv4 backups, or 9 packets with 64 bytes of payload. |
| Choosing a worker | a port for each worker; the kernel's hash of the UDP tuple; a byte in the header | A `lane` byte, read by a classic BPF program. The kernel's hash would send the two directions of a flow to different workers (two misses, two cache entries), and all flows of one backend to one worker. A port for each worker does not work behind one anycast address. |
| What is authenticated | every datagram; only those with a control frame | Only those. A MAC over bulk data would cost more than its forwarding, and XDP could not do it. A data packet is protected by its session id. |
| MAC | keyed BLAKE3; HMAC; SipHash-2-4-128 | SipHash: the messages are short, and it needs no nonce. Nonces are a hazard here, since many gateways share a key and restart empty. |
| Where the incarnation goes | in each frame that needs it; in the trailer | The trailer, in both directions. It makes a whole class of races impossible: a SYN sealed for one process cannot be accepted by its successor, and a denial always comes from the incarnation in the directory. |
| Default datagram size | 1,472 with discovery; 1,232 | 1,232, which fits a path MTU of 1,280 over IPv6. It costs 16% of the payload of a full segment on a 1,500 path, and it cannot fall into a black hole. `path_mtu` raises it. |
| Backup envelope | opaque; session id and CRC in the clear | In the clear. An endpoint can then tell a damaged or swapped copy without a key, and a gateway can tell "intact under a key I lack" (wait) from "damaged" (evidence). |
| Session id | 64 bits of hash; 48 bits and a 16-bit keyed check | The check lets a gateway drop 65,535 of 65,536 guessed ids before they take a place in the recovery queue. |

The sizes above are computed from the format. The kernel costs are measured in [batched-io.md](batched-io.md).

## Consequences that were not obvious at first

- **48-bit ids collide.** At 400,000 new flows a second among 12 million, about one new flow a minute shares its id with a live
  one somewhere. So gateways match on id and tuple, and each endpoint keeps its own ids unique: an acceptor answers a
  collision as a conflict, and an opener draws another nonce.
- **SYN-ACK retransmission is amplification.** Padding the SYN covers one answer, not five. The acceptor therefore repeats a SYN-ACK only
  for a repeated SYN, and the opener takes over the job of getting the final ACK through.
- **A denial needs the sender's identifier.** When an outside server denies a segment and the gateway has already evicted the record,
  nothing says whom to reset. The gateway therefore rewrites the option's `endpoint_id` to the sender's as it forwards, and `Deny` echoes it.
- **Only heartbeats renew a lease.** The starting design let any authenticated reply do so. A reply has no gateway nonce, so a
  replayed one would have renewed a dead endpoint.

## A wrong guess

The first plan reserved 46 bytes of every segment for the `Relay` header. Relaying is rare and happens between gateways, so
`Relay` is instead the one frame that may exceed the limit. Every other segment keeps that 4%.
