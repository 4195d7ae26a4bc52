# Two storms that had become slower than in 0.3.1

All runs are on 32-core EPYC VMs with Linux 6.18 that ran nothing else. Their hosts were shared, and equal builds differ by 15% between runs. Stalls are the p99.9 in ms.

## 200,000 Linux clients

[The earlier counters](plain-storm-queries.md#the-causes-in-the-storm-of-linux-clients) blamed the program's queries, which bypass the worker's window. **That guess was wrong.** One build with switches ran on two VMs, and each figure is one run.

| a plain miss takes 1/32 of its work units | outside ring, MiB | agents bundle plain packets | the program's queries for a holder and table | stall | gateway CPU, s |
|---|---|---|---|---|---|
| no | 16 | yes | 0 | 1,719 | 10.5 |
| no | 16 | no | 256 | 2,298; 1,997 | 10.8; 9.9 |
| yes | 16 | yes | 0; 4; 16; 64 | 1,507; 1,569; 1,442; 2,097 | 8.9; 9.3; 8.7; 11.2 |
| yes | 16 | yes | 256 | 1,549; 1,793 | 9.3; 9.9 |
| yes | 8 | no | 256 | 1,468; 1,513 | 8.5; 8.9 |
| yes | 16 | no | 16; 32; 32 | 1,124; 1,406; 1,302 | 6.7; 8.2; 7.4 |
| **yes** | **16** | **no** | **256** | 1,292; 1,362; 1,167; 1,588; 1,472 | 7.5; 8.1; 6.9; 8.4; 7.7 |
| no, but plain misses count toward "reading a storm first" | 16 | no | 256 | 1,352; 1,404; 1,532; 1,381 | 7.9; 8.1; 8.2; 8.1 |

- **The work units matter most.** A ring's budget is 384 units, and a turn may start 256 lookups. So the started lookups ended each turn before a miss was queued, and the ring became the queue, in which no retransmission is dropped. Once the worker reads the whole ring, it has a queue and withdraws the program's permit, and the program sends at most 24,000 queries.
- **A ring of 8 MiB still overflows.** The scheduler then queues 253,000 segments for 200,000 flows, since the TUN device gives copies to other workers.
- **A bundle toward plain peers saves nothing.** The worker must send each packet by itself, and the gateway's wake-ups of the hosts' cores took 16% of its time, against 8% when the program forwards. Even the hosts' time fell, from 21 to 23 s to 16 to 19. So an agent no longer overrides an XDP gateway's request for single packets for plain TCP. The fourth row is what a 0.3.1 agent's bundling would get.
- **A smaller window for the program** gains nothing that these runs can show. With 16, `push-storm-plain` took 618 ms against 514, so the window is unchanged, and nothing suspends the program's queries.
- 4,096 transmit chunks gained nothing (1,488 and 1,511 with bundles).

`52a3f357` has the bold row, for TCP segments other than SYNs. These runs alternated on one VM. Their build also had the change of the next section, which a plain flow does not use.

| | stall | broken | gateway CPU, s | host CPU, s |
|---|---|---|---|---|
| conntrackd | 1,689; 1,334; 1,343 | 10,215; 7,583; 6,411 | 9.0; 7.7; 7.7 | 22.0; 18.2; 19.1 |
| Pumice with XDP | 1,189; 1,185; 1,587 | 0 | 7.2; 7.1; 8.6 | 16.9; 16.6; 18.9 |
| 100,000 SYNs a second, one run: before; after | 4,539; 1,991 | 0 | 30.2; 13.2 | 63.8; 27.6 |
| 100,000 stray ACKs a second, one run: before; after | 5,389; 1,868 | 0 | 35.1; 11.5 | 60.9; 22.6 |

The medians are 0.89 of conntrackd's stall, which meets the target of 1.0, and 0.93 of its CPU time, which misses 0.9. The ranges overlap. On a slower VM the floods took 3,427 and 1,753 ms, so **a SYN flood still takes this storm beyond P4**.

**Roofline.** The stall is the gateway's CPU time over its six cores, for both contenders. Apart from wake-ups and softirq entry, no symbol has over 5%, and most of the time is the kernel's router and veths, which handle two retransmissions for each request too.

`push-storm-plain` then took 561 ms and `storm-plain` 631, in one run each. Both are within their [earlier ranges](plain-storm-queries.md#the-runs). UDP's packets keep their work units, and its storm was not measured again.

## A burst beyond one core

In `storm-one-core-overloaded --xdp` the core is saturated, so the stall is the CPU time. The receive thread's share is the same as in 0.3.1, and the worker's is the whole difference. Two seconds of one profile each:

| | stall | receive thread, ms | worker, ms |
|---|---|---|---|
| 0.3.1 | 1,130 | 811 | 428 |
| one scheduler, whose storm outlasted the profile | 1,925 | 784 | 1,002 |
| the prototype of the change below | 930 | 598 | 514 |

The worker's profile is flat. It copies a packet into the queue, out of it, into a recovery and into the program's table, and it builds, times and removes a recovery for a packet that the program forwards.

`0b7dfbf0` gives the packet to the program's table with only a slot in the scheduler. A recovery starts, as if it had sent the query, only when the program returns the packet: for another frame of its session, or after 100 ms. Started misses also take 1/32 of their work units, and every outside ring has 16 MiB.

Four labs at once, on a VM whose host withheld 512 s of CPU time, separated the parts. A column is a round, and the last four rows ran 40 s after the first four.

| | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| 0.3.1 | 983 | 831 | 1,581 | 1,458 |
| one scheduler | 1,294 | 2,359 | 3,604 | 2,753 |
| no recovery | 1,384 | 1,450 | 3,850 | 2,589 |
| the work units and the ring | 1,204 | 1,114 | 2,932 | 2,470 |
| all three | 1,376 | 1,032 | 2,040 | 1,909 |
| the work units | 2,040 | 1,802 | 3,473 | 3,752 |
| the ring, and no "reading a storm first" for 512 misses in a turn | 2,064 | 2,073 | 2,354 | 2,769 |
| huge pages for the heap | 1,262 | 1,735 | 3,752 | 2,638 |

The second-last variant first took 868 ms with a ring of 32 MiB, and then 1,393 and 1,417 with 16 and 4 MiB on another VM. Longer turns and larger budgets gained nothing either.

Three alternating runs on a quiet VM gave 758, 848 and 786 ms for 0.3.1, 1,409, 1,376 and 1,278 before the change, and **1,073, 1,073 and 1,335** with it. So it wins back half at the median.
In 60,000 seeds with the model of the program, the same two failed with and without it. Another family ran for 80 s with it, and at least five seeds failed; the two versions share only its first 60,000, of which one failed with it and two without.

**`426d5c36` removes it again.** In one run each, beside a build without it:

| | flows that missed P4 | stall p99.9; max | datagrams lost at the gateways' ports |
|---|---|---|---|
| `push-storm --xdp`, without; with | 0; **1** | 815; 839 and 860; **7,977** | 73; 8,101 |
| `storm-two-cores --xdp`, without; with | 0; **1** | 1,901; 2,017 and 1,802; 2,094 | 2,492; 2,346 |

The likely cause is that the worker, which now reads on, takes time from the receive thread, whose port then drops. That was not traced, and one run may be noise. The next step is to measure the three parts apart in the push storm.
The change also moves the seed of `known_issue_acks_leave_a_dead_gateway_within_2_s`, which then passes by chance.

The same scenario on sockets was not measured again. Refusing SYNs in the program, and UDP's lookups in the program, were not attempted.

[The change was later restored and extended](worker-miss-cost.md).
