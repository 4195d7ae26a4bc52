# Serving hits before misses

## Problem

`storm-one-survivor` took about 1,000 ms for work that should take 470: 300,000 flows at 12.5 µs on 8 workers. The profile was flat, so the next step was to count.
A temporary trace counted each worker's frames by type in every 100 ms, with its scheduler run time. On a quarter of that scenario, for 75,000 flows and less the background load:

| at the survivor | needed | counted |
|---|---|---|
| requests from devices | 75,000 | 106,000 |
| ACKs from devices | 75,000 | 141,000 |
| probes from devices | 0 | 31,000 |
| responses to devices | 75,000 | 145,000 |
| **plain sends to devices** | **75,000** | **207,000** |

The workers were 100% busy and never waited for a core. A plain send is their largest cost, and they made 2.8 for each flow. The cause was the order of service. A device's ACK is a
cache hit that costs 2 µs, but it waited in the socket behind 200 ms or more of misses. So the backend retransmitted, the gateway sent that, the device acknowledged it, and the queue grew.

[storm.md](storm.md) had listed "hits before misses" as a change that "would protect bystanders but not shorten the storm". That guess was wrong.

## Method

**Full** runs are on an idle 32-vCPU VM, with all variants in one binary, taken in turn, three runs each. The scenarios are `storm-one-survivor` and `storm` with the
opening of the long flows shortened to 8 and 9 s; the storm itself is unchanged. Each table is from its own VM, so only its rows compare. Every full run passed and was valid. Times are milliseconds.

## First design: defer recoveries in the recovery table

A turn starts a bounded number of recoveries. Other misses get their table entry and wait in a new phase, so the worker empties its socket in every turn. A copy of the oldest held packet is dropped.
It is in `a6efa60`, and `a355f17` replaced it.

| `storm-one-survivor` | recovery max | bystander p99.9 | plain sends, thousands | of those, probe replies |
|---|---|---|---|---|
| socket order | 1,275, 773, 625 | 795, 408, 377 | 736, 842, 791 | 5, 123, 116 |
| 768 starts a turn, copies kept | 941, 978, 894 | 262, 194, 212 | 745, 699, 715 | 198, 191, 195 |
| 768 starts a turn | 957, 1,183, 788 | 196, 285, 188 | 774, 787, 720 | 210, 220, 181 |
| 1,536 starts a turn | 816, 740, 942 | 240, 200, 190 | 790, 764, 750 | 191, 192, 165 |

**It made the storm longer.** The first run of the first row probably met memory that the VM had never touched. Three things went wrong:

1. Reading the whole storm first takes half of the first 200 ms, so more flows wait past the 250 ms at which a device probes. Each probe was answered at once, with a plain send.
2. The probes used up the turn's budget, ACKs queued again, and backends retransmitted after all.
3. A copy that arrives just after its original was forwarded is a hit, and draws a second reply. That was 60,000 to 140,000 sends.

A deferred recovery also took about 500 bytes, and a table of 37,000 no longer fitted the processor's cache. One quarter run on an overloaded machine, where the worker's page faults were slow, failed P4 for 2,244 flows.

## Second design: a FIFO ahead of the table

A missed packet goes into a byte queue, at about 190 bytes, and the table keeps only the few thousand recoveries in flight. A set of digests drops a copy of any packet that is queued or left the queue
in the last 100 ms. The outside budget doubled, and a queued packet counts an eighth of a forwarded one.

For this table the devices' second resend and search were moved from 250 to 450 ms in every row, to see the queue without the probes.

| | recovery max | stall p99.9 | stall max | bystander p99.9 | plain sends, thousands |
|---|---|---|---|---|---|
| `storm-one-survivor`, socket order | 740, 660, 599 | 651, 614, 590 | 866, 794, 727 | 63, 62, 59 | 715, 740, 708 |
| FIFO | 459, 494, 498 | 549, 586, 590 | 554, 587, 592 | 69, 70, 69 | 328, 333, 339 |
| FIFO, and the early resend doubles TCP's timeout | 397, 443, 516 | 487, 537, 606 | 492, 540, 611 | 58, 64, 64 | 299, 309, 314 |
| `storm`, socket order | 332, 302, 270 | 453, 440, 373 | 469, 456, 385 | 195, 180, 159 | 584, 496, 400 |
| FIFO | 277, 287, 259 | 381, 381, 354 | 401, 395, 363 | 63, 68, 63 | 299, 294, 293 |

A flow now costs exactly one plain send. The doubled timeout saves the reading of 200,000 copies, but its gain is inside the range, and a packet that is really lost would wait 400 ms instead of 200. It was not adopted.
Nor was the later search: a device whose first two gateways are dead would stall 640 ms instead of 440.

## Requests wait in the FIFO too

So the probes had to be handled at the gateway. Not answering would make devices suspect a live gateway. Instead an outside probe, list request or SYN joins the FIFO. The storm's probes then come after its last miss,
new connections yield to recoveries, and a probe's round trip shows the backlog, as the agents' overload detection expects. The price is that a SYN waits as long as a miss.

Without the later search, at `12e8979`:

| | recovery max | stall p99.9 | stall max | bystander p99.9 | probes, thousands |
|---|---|---|---|---|---|
| `storm`, requests answered at once | 382, 292, 321 | 489, 395, 424 | 505, 409, 436 | 71, 64, 76 | 88, 44, 116 |
| `storm`, requests queued | 324, 202, 254 | 436, 332, 348 | 701, 344, 357 | 65, 56, 60 | 104, 0, 13 |
| `storm-one-survivor`, requests queued | 474, 479, 460 | 565, 569, 553 | 568, 573, 565 | 62, 62, 62 | 164, 160, 165 |
| and 2,048 entries a turn, not 1,024 | 464, 497, 568 | 557, 586, 659 | 559, 593, 664 | 96, 103, 104 | 148, 173, 168 |
| and a turn's plain sends sorted by receiver | 476, 434, 484 | 569, 522, 573 | 572, 530, 580 | 62, 59, 62 | 167, 133, 164 |

- Queueing requests shortened the longest recovery by 58 to 90 ms in each round, but the ranges overlap. The stall of 701 ms is outside the 99.9th percentile and was not traced.
- Longer turns nearly halve the bundles, but save no time and delay bystanders by 40 ms.
- Sorting was meant to lessen the workers' contention for the load generator's few sockets. It gained nothing, and real devices share no socket.

The flood of ended sessions in [hostile-input.md](hostile-input.md) does not fill the FIFO, since denied ids bypass it. In one run on a busy machine, 20,000 flows recovered in 0.52 s under it, and in 0.63 s without a flood.

## What a recovered flow costs

| at the gateway | datagrams | system calls |
|---|---|---|
| from the device: the request and the ACK | 2 | 1/16 (`recvmmsg` of 32) |
| TCP's retransmission, if the flow waits 200 ms; dropped | 0.2 in `storm`, 0.7 with one survivor | 1/45 or less |
| to the device: the response | 1 | 1/256 (`sendmmsg`) |
| to the backend: query, request and ACK, in shared bundles | 0.16 | under 1/1,000 |
| from the backend: backup and response, in shared bundles | 0.21 | 1/150 |

System calls are no cost; datagrams are.

Two profiles of a lone survivor's workers during the storm, at a quarter of the size and on a busy machine:

| | share |
|---|---|
| `sendmmsg`, down to the loopback device | 35%, 35% |
| loopback's delivery to the receiver, inside that call | 22%, 20% |
| `recvmmsg` | 13%, 15% |
| Pumice, with no function above 2.5% | 27%, 29% |
| page faults and the rest | 2%, 1% |

**Roofline.** With warm caches a send takes 4.4 µs and a receive 0.6. So the 1.16 sends and 2.2 receives that a flow needs take 6.4 µs: 240 ms on 8 workers, and 160 ms on 12.
In the full runs a flow takes about 16 µs of a lone survivor and 15 to 19 µs in `storm`, with the new connections. Our own code is 4.5 µs of that. The rest of the excess is the new connections, the copies and probes
that must be read, and kernel buffers that another core wrote last.

**What is still missed.** `storm-one-survivor` meets its 500 and 800 ms, the first by only 21 ms. In `storm` the 12 workers are saturated for 365 to 475 ms, and the endpoints are not the limit. A stall of 300 ms allows about
65 + 20 + *W* + 45 − 200 ≤ 300, where 45 ms is a recovery's three turns, so *W* must be at most 370 ms in every run, with the generator on time. The runs also feed back: once flows wait 200 ms they retransmit, and at 250 ms they probe.
The fastest run read 7,000 such datagrams and the slowest 200,000. What would close the gap is a cheaper send, which is [XDP](xdp.md), or more workers.

## Tried without gain

| idea | measurement | verdict |
|---|---|---|
| `IP_PMTUDISC_DO` or `PROBE`, to skip the IP identifier | A send on loopback, three runs: 5,102, 4,779, 4,740 ns plain; 4,570, 4,965, 5,072 with `DO`; 4,631, 4,789, 4,905 with `PROBE`. `__ip_select_ident` is 1.2% of a worker | No gain, and a narrow path would drop what it now fragments |
| `SO_NO_CHECK` | 4,580, 4,532, 5,130 ns | No gain, and it disables GSO |
| A connected socket, to skip the route lookup | 3,910, 4,208, 4,435 ns | 12% of a send, but it needs a socket for each device |
| Fat LTO with one codegen unit | `gateway_cost 30000 200`, ns, thin then fat: hit 532, 820, 490 and 590, 533, 582; answer 1,416, 1,701, 1,329 and 1,460, 1,264, 1,637 | No gain: that code waits for memory |
| Evening out the workers | All are busy until the storm ends, and they wait for a core only in its first 100 ms | Nothing to even out |

These five were measured on a busy machine, except the last.

## GRO on the outside socket

The outside socket had no GRO, so that the lab's devices arrive one a message. That also split every run from a proxy or a server. A third socket now takes the datagrams with the `UNBUNDLED` flag, without GRO, and the outside socket has it.
300 uploads of 1 MB from shared hosts, alternately on a busy machine: the gateway used 0.70, 0.59 and 0.68 CPU-seconds without GRO, and 0.52, 0.58 and 0.36 with it. The same transfers between inside endpoints took 0.47 to 0.56.

## Short connections

None of this helps them: they have no misses, and all eight packets already pass in batches. Four go to a device, each a plain send, and with 1,000 backends the other four rarely share a datagram.
At 6.8 µs of kernel time for each packet received and sent, a worker that cost nothing would still spend 55 µs. Half of nftables with conntrackd is 34 µs and a tenth of HAProxy 13 µs, so sockets can reach neither.
