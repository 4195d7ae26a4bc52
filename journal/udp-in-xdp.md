# UDP in the XDP program

## Problem

Every UDP packet went through the kernel's routing to the TUN device, to a worker, and back. The targets were twice the packets of nftables' NAT for each CPU-second, and twice the DNS queries of nginx, while TCP's cost per packet stays as it is.

## Choices

| question | chosen | rejected, and why |
|---|---|---|
| Where the code runs | Two programs of their own, which the forwarding program reaches by tail calls | Functions of the forwarding program: it takes 464,000 of the verifier's million instructions on Linux 6.12, and had failed there three times. A dispatch in the entry program: TCP would pay for a second parse |
| Authorization | The grants of plain TCP, under another seed. A worker records one after it has authorized a packet | Services, rules and credentials in maps: a second implementation of the policy |
| Parsing and frames | The workers' `DatagramPacket` and `Frame`, which now compile without `std` | A parser for the program |
| Holders of flows with affinity | A table of TCP's type that all workers and the program share | TCP's own table: each forged source opens a flow, and would evict a connection. One for each worker, as without XDP: the program does not know a tuple's worker on the TUN path |
| Placement without affinity | A scan for the least rendezvous score | Caching the worker's choice: each DNS query has a new port. A table of hash slots: a change of `affinity` would move flows again |
| Unequal weights | The integer score of plain TCP's candidates, and a worker for every flow whose best two scores are within 7% | Trusting that score: it is 3% off, so a flow's backend would depend on the path that its datagram took. A logarithm by table lookup would leave about 2% to the workers instead of up to 30%, and was not built |
| Overdue backends | Each list has the times, and the controller stores it again every 50 ms, in alternating regions | A field of the directory entry: a suspicion changes it without a change of the lease |
| Forged inner sources | One bit for each /24 or /64 of an inner address, which is never cleared. A set bit only selects the worker | An exact set: a cache miss for each packet, and removals |
| The flow log | A worker marks a flow that it has logged, until its next record is due | Workers for every packet toward a peer |
| The hop limit | Decremented, and the kernel gets a packet whose limit ends here | Unchanged, as for TCP: `tracepath` would count other hops with XDP than without |

An agent bundled its UDP packets even when the gateway had asked it not to, so under load the program would have seen none of them. It now sends each alone, as it does TCP's.

## What the compiler needed

- `DatagramPacket::parse` did not shrink to its UDP path. The optimizer reads the IPv4 protocol as part of a 24-bit load, and did not connect that with the comparison before the call: 1,100 instructions, with loops and panics. `parse_udp` names the kind, and takes 335.
- `Frame::write_body` stayed a function for all frames, despite an inline threshold of 10,000, and the kernel refused its type information. It is always inlined for BPF.
- The optimizer knew that an exported function's result was below 1,024 and dropped the mask, but the verifier checks such a function alone.

## The test

The differential test sends each packet twice: on a link with the program, and on one without. Its first run found that the program placed by rendezvous while the workers still searched their tree.

The programs load on Linux 6.1, 6.12 and 6.18.15 in QEMU, with each underlay version and with and without a flow log. No test repeats that.

## UDP in the lab

The application and the checker know byte streams. So a UDP flow is a stream with one unacknowledged datagram, behind the calls of TCP's stack, and bursts, sweeps and verdicts apply unchanged. A second application would have needed its own of each.
The checker has no rule for a UDP flow that rightly moves, so the lab refuses faults of endpoints in such scenarios.

## Measurements

A 32-core EPYC VM with Linux 6.18.44 alternated a baseline, which is `25fc225d` without the two tail calls, with `25fc225d`. Each turn ran four forwarding cases at once, and then a storm. Rates are thousands of packets a CPU-second.

| | ran with | round 1 | round 2 | round 3 |
|---|---|---|---|---|
| seconds that the vCPUs waited for the host | baseline; new | 4; 41 | 23; 320 | 269; 350 |
| `udp-nftables`, 262,000 flows | baseline | 362 | 304 | 291 |
| `udp-xdp`, 300,000 flows | new | 999 | 923 | 702 |
| `dns-nginx`, 16 backends | baseline | 27.0 | 23.6 | 23.5 |
| `dns-xdp`, 16 backends | new | 911 | 677 | 680 |
| `dns-xdp`, 1,000 backends | new | 492 | 467 | 325 |
| `dns-sockets`, 16 backends | new | 124 | 130 | 114 |
| `xdp`, which is TCP | baseline; new | 967; 871 | 916; 867 | 854; 704 |
| `plain-xdp`, which is TCP | baseline; new | 872; 805 | 902; 852 | 821; 699 |
| `storm-plain`: recovery p99.9, max in ms | baseline | 326, 422 | 635, 819 | 1,106, 1,245 |
| `storm-udp`: the same | new | 782, 868 | 1,393, 1,815 | 1,262, 1,483 |
| `storm-udp`: gateway µs a flow | new | 12.1 | 17.5 | 15.6 |

**These runs do not show that TCP's cost is unchanged.** Its medians are 5 and 8% lower with the tail calls. TCP's path gains only one bounds check and one comparison, which cannot take 50 ns. The host withheld more time from each new turn, and other cases ran beside it, so the comparison needs a repeat with TCP alone.

### Forwarding

In a profile of `udp-xdp` on a loaded machine, the programs took 47% of the core, and veth, the redirect and the scheduler most of the rest. So a program that cost nothing would reach 1.9 times the rate. Over half of its time was in two functions that wait for memory: 17 points for the endpoint, its secret and its grant, and 8 for the holder's bucket.
Loading that bucket before the check of the peer's prefix gained nothing in two alternating pairs (822 and 725 against 1,054 and 763), and was dropped. The scan costs about 1.3 ns for each backend.

### The storm misses its target

A quarter of the storm on one-core gateways, in single runs on a loaded machine:

| version | gateway µs a flow | longest recovery, ms |
|---|---|---|
| A cluster younger than `holder_timeout`, whose records are all provisional, without optimization | 23.3 | 1,062 |
| Confirmed records, without optimization | 12.1 | 460 |
| The same in a release build | 11.4 | 361 |
| Agents bundle their answers, and workers prefetch the bucket. The two were not measured apart | 6.7 and 8.8 | 237 and 344 |

Agents had sent each answer alone, because the program handles TCP's answers. The scenario waits 20 s for its first flow, so that it measures a cluster that has run for a while; the first row is what a young one gets.

Before the last change, workers had two thirds of the busy time and the receive threads a third. No function had over 5%: the table of lookups led, with its cache misses. The floor is TCP's 3.5 µs for four frames, at which the program parks a packet and handles its answer.
A worker adds two copies through a ring and two sends. Each new flow also costs about six queries, so the 34,000 new inbound flows a second keep the workers busy, and the run moves 1.6 times the frames of TCP's. Meeting the target needs the query and the answer in the program, which was not built.
The slowest opening took 3.4 to 4.7 s. The likely cause, which was not traced, is a backend that raises its threshold and waits 4.5 periods for the dead gateway's acknowledgment.
