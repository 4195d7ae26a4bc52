# Where the time goes in storms of Linux clients

These are the storms of `--bench outage` and `--bench failover`, with XDP, TUN agents on the backends and no agent on the clients. Times are in ms.
A temporary patch recorded each flow's due time, the hosts' TCP counters and a profile of every core. *Shared* runs are from a busy 32-core Zen 5 VM with Linux 7.3, and *quiet* ones from an idle 32-core Zen 3 VM with Linux 6.18.

## At `d3a869f0`

| shared runs | limit | p50 | p90 | p99 | p99.9 | last |
|---|---|---|---|---|---|---|
| 50,000 clients, from the power loss | 345 to 390 | 295 | 401 | 591 | 606 | 616 |
| the same behind keepalived | about 325 | 201 | 303 | 325 | 333 | 337 |
| 200,000 clients, from each request | about 850 | 620 | 973 | 1,390 | 1,464 | 2,040 |
| the same behind conntrackd, which broke 2,756 | | 424 | 898 | 1,048 | 1,245 | 1,717 |
| the same with 100,000 SYNs a second | | 566 | 1,115 | 1,577 | 1,706 | 3,885 |

**50,000 clients mostly wait for their own timer.** A request that meets the dead gateway ends 247 ms later: Linux's loss probe and a round trip. BFD leaves a gateway 150 ms after its last packet, which is 110 to 155 ms after the start of the command that cuts the power.
So the last lost request, which left 10 ms before that, ends at 345 to 390 ms. keepalived's first response came at 88 ms, and Pumice's at 125 to 153. During the recovery 26 of 32 cores were busy, and the workers did almost nothing: the program recovered 99.9% of the flows.
The last flows had lost a frame, and waited for a second timeout.

**200,000 clients wait for the gateway's six cores,** which had no idle time until 1,000 ms. The hosts' 21 were idle for a quarter of it.

| the gateway's cores, to the p99 | s |
|---|---|
| the router: its input, route, checksum and queue | 2.8 |
| the veth's receive path, with a copy of each frame | 1.2 |
| the program | 0.7 |
| interrupts that pass its output to the hosts' cores | 0.6 |
| the workers | 0.9 |

So a frame that reaches the gateway costs about 4.5 µs whatever happens to it, and 1.1 million did. A flow needs three. The others are 340,000 needless retransmissions, of which the workers dropped 298,000, and 75,000 ACKs that the rest drew.
The limit counts three frames and one retransmission for each flow, 4.7 µs of a worker, and the failover's 50 ms.

**The last flows are behind one receive queue.** All datagrams of an agent have one tuple, so 16 backends fall unevenly on six queues. One core stayed saturated until 1,450 ms, while the other five were mostly idle from 1,050 ms on. Its queue overflowed, and the flows that lost a retransmission came last.

## 50,000 clients: the test bed lost the frames

The regression from 390 to 534 ms was never in the gateway's work. The lost frames were the `xdp_tx_errors` of the gateways' veths: up to 4,428 in a storm. `XDP_TX` on a veth puts a frame in one of the peer's rings, which holds 256 and has no queue before it. With four rings and 32 cores, another core usually had to empty it.
Since `52a3f357` the responses take `XDP_TX` instead of a worker's socket, which probably exposed that. It was not bisected.

`db77eabd` gives the switch a ring for each core. **This is a gain of the test bed.** A card's transmit ring does not wait for a core.

| p99.9, and the first response after the failover | runs | frames lost |
|---|---|---|
| four rings, shared | 584 (128), 606 (153), 456 (133) | not read; 2,556; 354 |
| a ring for each core, shared | 403 (125), 396 (142) | 0 |
| the same, quiet | 421 (142), **594** (132), 410 (145) | 0; **4,428**; 0 |
| with runs by worker, one lane for all plain packets and turns of 3 ms, quiet | 407 (144), 409 (142), 403 (143) | 0 |
| `accd170e`, on a quiet VM that waited for its host for 5 to 35 s in each round | 482 (136), 437 (150), 447 (167) | 0 |
| the same with a thread for each of the gateway's receive queues | 416 (140), 616 (162), 447 (144) | 0 |
| the same with BFD at 3 × 30 ms | 364 (88), 432 (93), 413 (89) | 0 |

One run of 15 still lost frames. Two receive queues that share a core can probably fill its ring twice as fast as it empties. Threads would prevent that, but were no better, so the benchmark has none.

**What stands in the way is the detection.** The best runs end 254 to 265 ms after the first response, and keepalived's ends 245 ms after it. The other 55 ms are BFD's 150 ms against keepalived's 90.
The packaged 3 × 50 ms stays: many routers accept no shorter interval, and a false suspicion starts a storm. With 30 ms more requests arrive before the machine has finished the first ones, so a third to two thirds of the gain went to queues on that VM.
The recovery takes 6.7 s of CPU time, against 5.1 behind keepalived. The program has 0.2 s of it and the agents' own code 0.3. The rest is the kernel's, for the query, the claim and the agents' system calls.

## 200,000 clients: fewer frames

| change | evidence | kept |
|---|---|---|
| **An agent sorts its single datagrams by worker** (`f3c4e364`). Lanes alternated, so segmentation offload found no run. | Quiet, alternating: a p99.9 of 1,644, 1,484 and 1,557 without, and 1,054, 1,427 and 1,310 with. UDP sends fell from 266,000 to 87,000, and the gateway's CPU time from 7.7, 7.7 and 7.7 s to 6.4, 7.8 and 7.1. | yes |
| Bundles toward plain peers, as before `52a3f357` | In the same rounds 1,698, 2,087 and 1,487 ms, and 8.8 to 10.8 s. No queue overflowed, but each packet that a worker sends interrupts a host's core. | no |
| One lane for all of an agent's plain packets | A quarter fewer sends, and no visible gain in the stall. It would reorder a flow whenever workers forward it. | no |
| **No prompted ACK for a plain peer.** Only an agent takes a delayed ACK for a dead gateway. | The duplicate bytes with which agents prompted their kernels were 20,000 to 30,000 in a storm, and each sent a packet through the busiest queues. The stall's gain is within the noise. | yes |
| The agent drops a duplicate request while its response is in transit. | It saved 20,000 to 30,000 ACKs: 990 ms without and 1,063 and 1,139 with, shared. The client would lose the DSACK that restores its window. | no |
| **Workers prefetch the bucket** of a lookup that leaves the queue or is answered. | The two functions took 132 ms in one profile before, and under 55 after. That is about 1% of the gateway's time. | yes |
| **The router looks up no socket** for the packets that it forwards. | That took 0.3 s of the gateway's cores. It is a gain of the test bed, for conntrackd too. | yes |

A run needs datagrams of one length, so responses of varied lengths gain less than this benchmark's. Claims and bare ACKs have few lengths. The sort happens only toward XDP gateways, and no change touches the program's forwarding or takes memory.

| quiet, alternating, at `accd170e` | p50 | p90 | p99 | p99.9 | last | broken | gateway CPU, s |
|---|---|---|---|---|---|---|---|
| Pumice | 654; 705; 708 | 970; 1,049; 1,084 | 1,090; 1,244; 1,263 | 1,136; 1,248; 1,287 | 1,169; 1,257; 1,302 | 0 | 6.6; 7.0; 7.3 |
| conntrackd | 456; 467; 463 | 937; 968; 884 | 1,022; 1,090; 1,023 | 1,243; 1,240; 1,071 | 1,696; 1,696; 1,705 | 7,669 to 8,169 | 6.8; 7.2; 6.8 |

At `c1c5df45` on another quiet VM, the p99.9 was 1,690, 1,263 and 1,175 ms. The first of those runs lost 25,000 frames at the receive queues, and the others at most 1,000, so the uneven queues can still decide a run.

**What stands in the way** of 1,100 ms is that CPU time over six cores, which is 1,100 to 1,210 ms. About three quarters of it are the router and the veths, for frames that the clients send whatever a gateway does: they retransmit 410,000 times, of which 50,000 are needed.
The flows whose first request was lost are last, since a gateway cannot tell that their retransmissions are old. Several source ports for each agent would even out the receive queues, but need a change of the protocol, and a card's queue is several times faster than one agent.

## The SYN flood: the clients' timers

Two of three quiet runs took over 3,000 ms although almost no frame was dropped. **The guess that the flood's SYNs take the storm's CPU time was wrong.** 90% of the flows had ended after 1,080 ms, and the last ones were all flows whose first request had met the dead gateway.
`ss` showed why. While the flows open, the flood and 40,000 real connections a second saturate the gateway, and a ring holds 15,000 of the flood's SYNs. A handshake waited there for up to 0.7 s, and Linux made three times that its first timeout.

Refusing SYNs in the program during the storm would save a fifth of their cost for the 10,000 to 33,000 that workers refuse, and was not built.

Two changes in the program keep that queue short. An overload drops the same share of SYNs whatever the queue's length.

1. **A standing queue drops plain SYNs.** Once a ring has kept exceeding 128 KB for 500 ms, it takes no plain SYN above that. A burst still has the whole ring.
2. **A SYN takes another worker's ring** if its own has over 8 KB and a random other one has less. With the first change alone, a tenth of the handshakes still took 100 to 300 ms. That suggests one worker of the six, which shares its core with the busiest receive queue.

| p99.9 with the flood | runs | sampled flows with a timeout of 400 ms or more |
|---|---|---|
| runs by worker, quiet | 1,807; 3,049; 3,486 | |
| `accd170e`, with the first change, on another quiet VM | 1,511; 1,598; 2,440 | |
| `c1c5df45`, with both, on a third quiet VM | 1,582; 1,595; 1,257; 1,411; 1,212; 1,500 | |
| the first change, shared | 1,395; 1,228; 1,868 | 10%; 9%; 18% |
| both, shared | 1,267; 1,645; 1,309; 1,957 | 0; 5%; 0.02%; 40% |

The last flows of the six quiet runs took 2,662, 2,150, 1,427, 1,435, 1,372 and 1,878 ms. The three versions did not alternate on a quiet VM.
In the shared runs of 1,645, 1,868 and 1,957 ms, compilers or tests ran on the same cores.

## Left open

A copy that arrives while its segment's first query is outstanding joins the queue, and reaches the backend long after the response: 10,000 to 39,000 in a storm, each of which draws an ACK. Treating a lookup that has waited 100 ms in the queue as overdue from its start would drop them, and save about 3% of the gateway's time. It was not tried.
