# Recovering plain flows in the XDP program

## Problem

In version 0.3.1 every miss of a plain client went to a worker. So did every packet toward a client whose entry the gateway lacked, since the program took an entry as its authorization, and every packet toward a peer of the other IP version than the underlay's.
A storm of 300,000 pushes stalled for over 1.5 s on six cores. [At full size](storm-phases.md), the tail was 4.7 s although the workers were idle.

## What authorizes a packet

| option | result |
|---|---|
| The controller copies services, egress rules and credentials into maps | The program would repeat the policy, with its lists, destination ports and retired entries, and each table would need an atomic replacement. Not built. |
| **Workers record what they have authorized** | Chosen. A grant covers one endpoint on one service address or block of ports. Its key has the configuration's revision and the link secret, so nothing is ever revoked. The pass that removed entries after a change is gone. The price is one packet through a worker for each endpoint after a change. |

## A miss

A prototype forwarded every miss to its best candidate, and took a push storm on one core from 1.6 s to 0.05 s. That shows payloads to wrong hosts, so a payload is parked and its frame becomes the query.

Only a bare ACK is guessed. The prototype stored guessed entries with a digest of the last segment. But the table never has a vacant slot in a gateway that has run for a while, and a download would stay on its guess for good.
So a guess stores no entry. The four spare bytes of its bucket remember the flow, whose next miss is a query, and allow one guess in 2 s. A lookup asks a returner last, which took a wrong guess from six queries to 2.4.
Guesses and the program's queries stop while most lookups find no holder: 20,000 stray ACKs draw under 100 guesses.

**The first version gained nothing in the push storm.** The figures are single runs of 50,000 pushes on one core of a loaded machine, so only the large factors count.

| variant | longest stall, ms | misses that reached the worker |
|---|---|---|
| 0.3.1 | 1,300; 1,332 | 362,000; 347,000 |
| parked in the sessions' table, until the worker has counted the recovery | 1,393; 951; 6,526 under `perf` | 167,000; 161,000; 373,000 |
| a claim vacates its slot, and agents bundle their answers to workers | 606 | 43,000 |
| also no withdrawal of the permit while the worker has a queue | 873 | 17,000 |
| that, with 16,384 slots and 1,024 for a holder; with 32,768 and 4,096 | 301; 254 | 2,300; 1,500 |
| **16,384 and 1,024, with the withdrawal** | 230 | 2,400 |

The profile of the slowest run explains it. The receive thread took 80% of the core and left the worker 18%, so any step that needed the worker was the limit, even one that only freed a slot. The worker's ring then overflowed into the kernel's forwarding path, which took more of the same core.
An answer also waits in the receive queue behind the storm, so the slots must cover that queue's delay: 4,096 allow 250,000 flows a second for only 16 ms. Plain flows now have four tables of their own, so that the pacing of agents' flows is unchanged.
The largest items in the program were the two accesses to the holder's bucket, with 14% of the core. They are cache and TLB misses.

**Roofline.** A push is four frames: the push, the response that becomes the query, the claim that becomes the response, and the ACK. At 0.9 µs each, 50,000 flows take 180 ms of a core, which is just within the storm's 200 ms. A slower core builds a queue, and beyond 200 ms of delay both ends retransmit.

## Results

These runs alternated on a machine with a load average of 70 to 150 on 32 cores, where other work shared the gateways' cores. They show the direction, and test no target. Times are in ms.

| | 0.3.1 | `f64f0e1c` |
|---|---|---|
| `storm-plain-per-core`: stall p99.9 | 7,799 (P4 missed); 905; 807 | 553; 754; 569 |
| its longest recovery | 10,397; 620; 413 | 229; 325; 220 |
| its gateway CPU for a flow, where measurable | 11.3; 11.6 µs | 7.6 µs |
| 50,000 pushes on one core: longest stall | 1,422; 2,037 (P4 missed); 1,273 | **2,952 (P4 missed)**; 676; 677 |

The run of 2,952 ms was not traced. It looks like the profile above: once the tables overflow, the program forwards every retransmitted push and starves the worker that has the rest.
Single runs of the same build: the pushes stalled for at most 233 ms, at 4.0 µs a flow, when both ends' timeout was 1 s. 40,000 requests after the backends doubled took 526 ms, and 20,000 with two crashed candidates 229 ms.

`plain_cost 3000` gave a miss of 4.2 to 4.6 µs with AVX-512 on that machine, and 4.8 to 5.1 on a quiet one whose vector width was not recorded. Version 0.3.1 took 8.7. A miss among 100 backends took 2.6 µs, so most of the rest is the lookup itself, with its signed query and answer. The target of 3 µs is missed.

Not measured: the storms of 300,000 flows, the comparison with conntrackd, the path without XDP, and why XDP was slower in [the outage benchmark's storm](outage-benchmark.md). Half of that storm's flows are IPv6 over an IPv4 underlay, whose replies took a ring, a worker and the TUN device. They now stay in the program.

## Late backends

In the simulator, 3 of 30 backends get everything 700 ms late, and 6,000 clients send. In the scaled case the backends have doubled since most flows opened. Times are p99 / longest in ms, until the request arrives.

| | flows of prompt backends | flows of late ones | frames to a late backend for each of its flows |
|---|---|---|---|
| before | 10 / 10 | 1,970 / 2,030 | 6.6 |
| after | 10 / 10 | 2,020 / 2,050 | 4.6 |
| scaled, before | 1,240 / 1,390 | 2,640 / 2,700 | 10.3 |
| scaled, after | 10 / 710 | 2,110 / 2,110 | 5.5 |

"Before" already has a window for each holder. Two causes were removed. A lookup bypassed only a silent candidate, and one that keeps answering late is never silent. Now the prompt candidates are asked first, but only while the best one is often wrong, since that costs up to nine queries. And each retransmission added a query and a delivery to the late backend's queue.

**The rest remains.** A late holder's own flow crosses that delay twice, once as the query and once as the segment, and may wait for the holder's window. The full-size run fits that: its other exchanges had a p99.9 of 725 ms, and its recovery a p99 of 1,385. Only a guess with the payload would save the first crossing.

## Three ways in which a payload reached a wrong host

All three are in 0.3.1, and all were entries that nobody had claimed.

- The gateway cached the backend to which it offered a SYN, which might be lost. The SYN-ACK now creates the entry. Where that takes another gateway than the client's packets, a new connection's first payload needs a query: 27,000 more for 117,000 connections with two gateways.
- An entry outlived its connection, and the client reused the port through another gateway.
- An entry named an identifier, and so also its successor on another host.

For the last two, a payload now needs an acknowledgment near the entry's sequence tag, which includes the incarnation. A connection within that window, one in 963, still passes. Raising the tag by the peer's own ACKs would allow a narrower window, but the tag is also evidence for an RST, so only the holder's segments and claims set it.

## The verifier

The program loaded on Linux 7.3 and 6.1, and not on 6.12 or on the benchmark machine, which cost a whole benchmark. Under QEMU, switches in the program's constants showed that the scan alone exceeded a million instructions on 6.12.
Its loop had no branch, but a sign mask that met a constant. The likely cause is that this verifier follows both values of such a mask. My first replacement, a shift, was compiled to a branch, and its cost grew with the square of the length.
With the operand hidden from the optimizer, and the scan exported so that it is verified once, the program takes 296,000 instructions on 6.1 and 464,000 on 6.12. **No test loads it on those kernels.**
