# Hostile input

## Problem

The design claims that an off-path sender cannot inject, reset, redirect, register, relay or amplify, and that forged misses do not starve real ones.
Nothing tested these claims across the gateway and the agent together. I read both for counterexamples, wrote 28 tests on the virtual cluster, and ran them before
any fix. Eight failed. Authentication held everywhere: every failure was about accounting for bytes, slots or memory, or about outside acceptors, which have no key.

## Amplification

The tests count the bytes to a spoofed address over the whole life of the state that it created, not only the first reply.

| input | bytes in | bytes out | cause | fix |
|---|---|---|---|---|
| `Open`, IPv6 | 266 | 342 | The half-open flow timed out 240 s later with an RST. | A half-open flow ends silently. Its opener is denied if it ever sends. |
| `Open` and `ListRequest` in one datagram | 281 | 506 | The list's budget was the whole datagram, so one padding paid twice. | Only probes and list requests add to that budget. |
| four `Open`s by anycast, one of them relayed | 1,052 | 1,433 | The whole datagram was relayed, and both gateways answered. | Without a tag to preserve, only the one frame is relayed. |
| a segment of an ended session, by anycast | 63 | 75 | Two gateways each spent the packet's budget on queries. | Each gets half. |
| `Syn` at an outside acceptor | 86 | 91 | `Accept` is longer than `Syn`. A 15-byte `Query` about that flow then returned the forged backup, up to 167 bytes each time. | See below. |

Half the budget means that a bare ACK buys one query to its sender instead of two. The sender's retransmission buys the next.

An inside endpoint denies a segment to any source. That stays: the 44-byte denial is shorter than the 63-byte segment, it names only sessions that the endpoint
does not have, and P5 needs it when the delivering gateway is not listed yet.

## Outside acceptors

An outside acceptor cannot tell a gateway's `Syn` from anyone's, and it answered the sender. So a stranger saw the SYN-ACK, completed the handshake, and delivered data
under any public address. A forged `Syn` could also claim `is_validated`: 11,051 half-open flows were pending after 1.1 s of a flood, each for 240 s, so 546 SYNs a second would have kept the limit of 131,072 full.

| option | verdict |
|---|---|
| Pad `Syn` | Fixes only the five bytes, and changes the wire format. |
| Ignore `is_validated` | Real SYNs come from inside openers and claim it too, so a flood of 1,024 would lock them out. |
| Take `Syn` only from listed gateways | A source address can be spoofed, and an anycast endpoint has no list. |
| Send `Accept` only through a listed gateway, which resets a forged backup | Chosen. The gateway has the key that the acceptor lacks. Fewer than 100 handshakes are pending under the same flood. |

The cost: after the cluster has changed, an acceptor's first SYN-ACK may go to a dead gateway, and the SYN is repeated. For the same reason a half-open flow
answers no `Query`, and its sender is never asked for a gateway list.

## Floods of unknown sessions

The keyed check stops guessed ids. But any device can collect valid ids, one for each handshake. The tests use 10,000 of them at 100,000 datagrams a second, against a table of 16,384 recoveries, during a storm
of 2,000 flows, in virtual time.

| flood | before | with a bound on waits for senders | and with denied sessions kept out of the queue |
|---|---|---|---|
| guessed ids | 5 ms | 5 ms | 5 ms |
| ended sessions, one source | 70 ms | 70 ms | 70 ms |
| ended sessions, spoofed sources | **no flow within 2 s** | 70 ms | 70 ms |
| the same, with a round trip of 40 ms to the holder | not run | 1,380 ms (1,891 ms at 20 ms) | 225 ms |

1. After the holder says *unknown*, a recovery asks the sender and waits 600 ms. A spoofed sender never answers, each new source has a new quota, and the holder's quota is the one
   that real flows need. Now at most a quarter of the table waits for senders, and the *oldest* wait ends. Refusing the newest would have made real resets a lottery; a real sender answers in one round trip.
2. When the flood is faster than the holder's window, real queries wait behind forged ones. The gateway now remembers which sessions a holder has denied, and never queues those.
   Reusing the denial as an answer would save the query too, but a stale *unknown* could then reset a live flow. As a hint it can only drop a packet.

Real processes, before the second fix: 20,000 flows recovered in 0.62 to 0.68 s without a flood and in 0.85 to 0.94 s under ended sessions, in at most 83 MB.
After it, at a load average of up to 94 instead of 61: 0.50 to 0.74 s, and 0.95 to 1.39 s. So it shows no gain on loopback, where the worker's CPU is the limit: its socket overflowed in all six runs.

What remains: each *new* id still costs one query, so a sender with enough of them can delay one holder's recoveries once.

## TCP memory

The receive buffer is one ring with gaps, so one byte at the end of the window allocated 4 MiB, and nothing limited the sum over connections.

- **Reach.** Data may start at most 64 KiB plus twice the bytes received so far ahead of the stream, which slow start cannot exceed. Memory then costs the peer traffic.
  A budget alone would have let about 300 single packets push every other flow down to the minimum.
- **Budget.** A buffer may grow to an eighth of what is free of `max_buffer_bytes`, and always to 16 KiB. Nothing stored is discarded.

The first version had three faults:

1. It dropped what did not fit and sent an ACK with the window still open. The sender's agent does not count that as an answer, so a reader that paused for 120 s got its flow
   reset. The window is now zero until the next read.
2. The proxy asks how much it may write, reads that much from its socket, and writes it. If another thread spent the budget in between, the rest would have been lost silently.
   I found it by reading the callers. A reported length now holds for the next write.
3. It made a livelock reachable, which the fuzzer found: [tail-probe-livelock](bugs/tail-probe-livelock.md).

## Fuzzing

Random bytes stop at the first checksum or tag. The state-machine targets instead run a whole virtual cluster, take a frame that it really sent, edit it, repair its checksums,
seal and tag, and inject it. That is slow, so the inputs started at 300 bytes: with 1,024 they ran at 16 to 29 a second.

Each target ran for 200 s on one core of a loaded machine, with overflow checks and debug assertions, and found nothing. An earlier run of 45 s had found the livelock. Edges are libFuzzer's count, dependencies included.

| target | executions | edges |
|---|---|---|
| `history` | 11,724,074 | 763 |
| `wire` | 11,849,317 | 873 |
| `tcp` | 206,250 | 1,101 |
| `gossip` | 5,978,272 | 1,368 |
| `config` | 190,775 | 6,929 |
| `record` | 64,431 | 9,047 |
| `gateway` | 55,343 | 9,622 |
| `outsider` | 63,520 | 8,987 |
| `agent` | 60,347 | 9,339 |

A further 270 s on the final code found nothing either: `tcp` 255,488 executions, `record` 67,888, `gateway` 63,584, `agent` 64,045 and `outsider` 70,924.
The cluster targets have had few executions, and were still finding new coverage when they stopped. They deserve hours.

One false alarm: the `outsider` target paused every process for 268 s while a bystander awaited an ACK, and that flow rightly timed out.

The `state` target edits the golden state file of the TUN agent and repairs its checksums. It restores the flows into a real agent without a device, and runs their timers, since a record that parses could still panic later.
In 200 s it ran 301,760 inputs, reached 1,920 edges and found nothing. No peer or kernel segment reaches the restored flows in it.

### Protocol version 2

At `29e59d8` each target ran from its generated corpus, on one core of a loaded machine.

| target | seconds | executions | edges |
|---|---|---|---|
| `gateway` | 270 | 42,894 | 13,335 |
| `agent` | 270 | 49,038 | 12,885 |
| `outsider` | 270 | 49,748 | 12,624 |
| `record` | 270 | 48,797 | 12,530 |
| `plain` | 270 | 91,478 | 7,516 |
| `config` | 150 | 169,374 | 7,450 |
| `tcp` | 150 | 234,289 | 1,302 |
| `wire` | 150 | 8,603,884 | 1,225 |
| `gossip` | 75 | 1,661,256 | 1,419 |
| `history` | 75 | 4,560,828 | 944 |
| `state` | until it failed | over 109,000 | 1,901 |

Only `state` failed: an edited slot with a repaired checksum was restored, and the first packet of its flow to the kernel panicked.
Its tuple had an IPv6 source and an IPv4 destination. Such a slot now counts as damaged.
