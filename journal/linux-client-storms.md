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
