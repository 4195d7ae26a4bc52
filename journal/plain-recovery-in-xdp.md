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

### Beside 0.3.1 on an idle machine

`3f6236b` (0.3.1) and `e5aee2cf` alternated three times on a 32-core EPYC VM (Zen 3, no AVX-512, Linux 6.18.44) that ran nothing else. Each turn ran the three scenarios with `pumice lab run --xdp`, without a warm-up, and 0.3.1 went first.
The host was not idle. The VM waited for it for 261, 7 and 4 CPU-seconds in the turns of 0.3.1, and for 163, 81 and 32 in those of `e5aee2cf`, beside about 1,200 that it ran in each.
Each commit ran its own lab, and only the newer one counts a payload at another backend's host as a violation of P2. All 18 runs were valid, and none refused a connection. Times are in ms, and a dash means that the lab reported no figure.

| scenario | version | turn | violations | recovery max | stall p50 | p99.9 | max | gateway µs a flow | packets a flow | gateway CPU-s in the run | generator lateness | trunk delay max |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `storm-plain` | 0.3.1 | 1 | 0 | 1,242 | 449 | 1,155 | 1,812 | 10.7 | 4.6 | 210 | 134 | 267 |
| | | 2 | **P4: 1** | 735 | 406 | 950 | 976 | – | 4.4 | 250 | 88 | 234 |
| | | 3 | 0 | 666 | 406 | 885 | 901 | – | 4.5 | 243 | 5 | 218 |
| | `e5aee2cf` | 1 | 0 | 935 | 371 | 1,130 | 1,251 | – | 5.2 | 182 | 104 | 292 |
| | | 2 | **P4: 1** | 1,354 | 481 | 1,368 | 2,712 | – | 5.3 | 195 | 90 | 213 |
| | | 3 | 0 | 1,237 | 442 | 1,286 | 1,468 | – | 5.3 | 206 | 119 | 226 |
| `storm-plain-per-core` | 0.3.1 | 1 | 0 | 255 | 317 | 465 | 563 | 9.6 | 3.9 | 32 | 2 | 64 |
| | | 2 | 0 | 218 | 272 | 356 | 527 | 7.0 | 3.8 | 28 | 1 | 53 |
| | | 3 | 0 | 229 | 274 | 377 | 527 | 7.4 | 3.8 | 27 | 2 | 51 |
| | `e5aee2cf` | 1 | 0 | 209 | 230 | 234 | 423 | – | 3.9 | 29 | 3 | 65 |
| | | 2 | 0 | 226 | 230 | 255 | 397 | – | 3.9 | 25 | 1 | 64 |
| | | 3 | 0 | 207 | 231 | 356 | 359 | 6.9 | 3.9 | 26 | 2 | 56 |
| `push-storm-plain` | 0.3.1 | 1 | **P4: 1** | 1,816 | 1,245 | 1,835 | 1,839 | – | 8.4 | 123 | 9 | 135 |
| | | 2 | 0 | 1,546 | 1,090 | 1,556 | 1,567 | – | 8.1 | 113 | 18 | 122 |
| | | 3 | 0 | 1,862 | 1,106 | 1,614 | 1,882 | – | 8.1 | 112 | 15 | 104 |
| | `e5aee2cf` | 1 | 0 | 968 | 237 | 971 | 1,105 | 11.4 | 5.5 | 99 | 64 | 136 |
| | | 2 | 0 | 655 | 193 | 713 | 789 | 9.4 | 4.7 | 88 | 231 | 201 |
| | | 3 | 0 | 801 | 257 | 856 | 900 | 9.7 | 5.3 | 91 | 143 | 117 |

**Every target that these runs test is missed.**

- **`storm-plain` is slower than in 0.3.1.** The median p99.9 rose from 950 to 1,286 ms (target 400), and the median of the longest recovery from 735 to 1,237 (target 250). The ranges overlap only through the first turn of 0.3.1, which waited most for the host. The host's delays may explain a part, but the newer commit's turn with the least of them took 1,286 ms, and endpoints sent 5.2 to 5.3 packets a flow in every turn, against 4.4 to 4.6. [A later entry](plain-storm-queries.md) traces it.
- The push storm's longest stall halved, from 1,839 to 900 ms (target 500), and the ranges are disjoint. The generator was up to 231 ms late, against 18.
- In `storm-plain-per-core` the longest stall fell from 527 to 397 ms, with disjoint ranges. The CPU time for a flow has one sample, 6.9 µs (target 5), which shows no gain.
- Each violation was one short flow whose acceptor waited for an acknowledgment. In `storm-plain` it was a server of the class `payment`, for 2,432 ms with 0.3.1 and 2,469 ms with `e5aee2cf`. In the push storm it was a backend, for 3,601 ms. None was traced.

Not measured: the comparison with conntrackd, the path without XDP, and why XDP was slower in [the outage benchmark's storm](outage-benchmark.md). Half of that storm's flows are IPv6 over an IPv4 underlay, whose replies took a ring, a worker and the TUN device. They now stay in the program.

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

For the last two, a payload now needs an acknowledgment near the entry's sequence tag, which includes the incarnation. A connection within that window, one in 963, still passed, until [the tag became exact](stale-holder-entries.md). Raising the tag by the peer's own ACKs would allow a narrower window, but the tag is also evidence for an RST, so only the holder's segments and claims set it.

## The verifier

The program loaded on Linux 7.3 and 6.1, and not on 6.12 or on the benchmark machine, which cost a whole benchmark. Under QEMU, switches in the program's constants showed that the scan alone exceeded a million instructions on 6.12.
Its loop had no branch, but a sign mask that met a constant. The likely cause is that this verifier follows both values of such a mask. My first replacement, a shift, was compiled to a branch, and its cost grew with the square of the length.
With the operand hidden from the optimizer, and the scan exported so that it is verified once, the program takes 296,000 instructions on 6.1 and 464,000 on 6.12. At `e5aee2cf` it loads on the benchmark machine's 6.18. **No test loads it on those kernels.**
