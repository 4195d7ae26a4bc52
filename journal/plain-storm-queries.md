# Why plain storms were slow

## Problem

With [recovery in the XDP program](plain-recovery-in-xdp.md), `storm-plain` had a stall p99.9 of 1,130 to 1,368 ms, against 885 to 1,155 for version 0.3.1, and endpoints sent 5.2 packets a flow instead of 4.5.

## Where the flows wait

All cores were sampled at 1 kHz through a storm on an idle 32-core Zen 3 VM. The gateway dies at 0, and the routers move its flows at 200 ms. Each cell is busy cores.

| threads | 0 to 100 ms | 200 | 300 | 400 | 500 | 600 | 900 |
|---|---|---|---|---|---|---|---|
| backends | 2.9 | 6.4 | 7.3 | 7.7 | 6.8 | 4.8 | 2.3 |
| devices | 5.2 | 5.5 | 5.4 | 5.7 | 4.1 | 2.8 | 1.6 |
| the lab's adapters | 4.5 | 6.4 | 6.5 | 6.3 | 5.3 | 3.1 | 2.7 |
| gateways' receive threads | 5.6 | 7.3 | 7.9 | 6.5 | 4.6 | 2.9 | 1.5 |
| workers | 2.1 | 1.9 | 1.6 | 1.6 | 2.4 | 2.6 | 2.5 |
| idle | 10.5 | 3.2 | 2.2 | 3.0 | 7.5 | 14.4 | 20.5 |

**The machine is saturated, and the gateways have under a third of it.** Flows wait in the input adapters, for up to 290 ms, since their threads and the receive threads share the cores with the endpoints. An answer waits in the same queue as the storm.
So any needless work lengthens the queue, and beyond 200 ms both ends retransmit. The earlier runs also waited for the VM's host, which removed cores. Without that, the regression was 10%, and not 35%.

**Roofline.** The short flows take 11.5 cores. The storm adds about 10 core-seconds, of which a third is the gateways'. On the other 20 cores that is 490 ms, and the first retransmissions arrive at 230 ms.
If the flows are served in order, the last one is due at 200 ms and ends at 720, a stall of 520 ms. Gateways that cost nothing would give about 360 ms. So the target of 400 needs separate machines for the endpoints.
`storm-plain-per-core` has those, in effect, and its p99.9 is 236 ms, beside a least stall of 224.

Half of a receive thread's time is the kernel's: the veth, its timer and the copy to the adapter. In the program, the holder's bucket takes 12% of that thread, the parked slot 10%, and the two route lookups and the grant 5% each. All are cache and TLB misses, since BPF arrays have no huge pages.

## Causes that were removed

| cause | evidence | change |
|---|---|---|
| The answer's timeout was 100 ms, whatever the gateway's own queue. | A tenth of the program's queries went to workers on the idle machine, and up to half on a loaded one. | The timeout adds twice the latency of recent claims. Under 0.1% do now. |
| A late claim of the best candidate counted as a wrong ranking, since the lookup had widened meanwhile. Further lookups then widened too. | 579,000 queries for 190,000 lookups on a loaded machine. | Only another candidate's claim counts. |
| The program's insertion matched no entry, since its key already named the holder. Each outbound segment stored another copy, and evicted the other flows of its bucket. | The forwarding benchmark lost a packet. 3% of its 30,000 flows kept missing, which is the share that has a neighbour among 1,000,000 buckets. | A key matches whichever holder it names. |
| A push told the gateway nothing. | Its response was a query even at the same gateway. | A payload caches its sender. That saves a third of the queries with three survivors, all with one, and few with 39. |
| After scaling, a new backend was the first candidate of its full share. | The scaled push storm stalled for 2,738 ms and missed P4, with 1.3 million queries of workers. | A backend with under half of its share of the flows is skipped: 838 ms and 56,000. |
| The program listed the backends of all zones, and a worker began with its own zone. | With 1,500 backends in three zones, the program recovered 8,000 flows and workers sent 237,000 queries. | Lists for each zone, and the first zone follows the claims: 66,000 and 12,000. |
| With nearly all backends overdue, placement scanned all, and a high draw raised its winner's threshold. | Seen at full size. | Only a low draw avoids an overdue backend. Its gain was not measured. |

A new backend holds the flows for which it has the best draw only if they are younger than itself. If it has a fraction *r* of its share, that is so with probability *r*, so it belongs first only above a half.
But with `anycast` the misses are new flows, so the choice follows the claims as the zone does, and changes when over a quarter come from the other class.

## What did not help, and what remains

- **Real-time priority for the receive threads** ended the adapters' losses, and moved the queue to the endpoints: a p99.9 of 709, 627 and 860 ms, against 659, 631 and 672. The lab is unchanged.
- **An early load of the bucket** hides little of its miss. The time moved to the function that has that load.
- **The outbound flow that missed P4** was not reproduced on the idle machine. On a loaded one, two did so in a run whose adapters lost 1,864 datagrams, and none in a slower run that lost none. The likely cause is a loss after a handshake whose round trip, of up to 1 s, had set the server's timeout. That is an inference.
- **A late holder's flow still crosses its delay twice,** unless the holder's own payload has passed the gateway. The query must precede the payload, which no other host may see.
- **Beyond saturation the program still forwards retransmitted pushes.** It cannot tell which are needless. Each no longer draws further queries, and no run of the push storm has collapsed since.
- The lab's routers hash an emulated server's SYN-ACK apart from its later segments, so three of four outbound flows change their gateway and cost a query. Real routers would not.
- A worker's miss among 3,000 backends is cold memory: the bucket, and the candidate's directory entry, keys and window. The scan is a tenth. Loading the buckets of a batch ahead, and iterating internally, took 4.5 µs to 3.4 (medians of three on a loaded Zen 5).

## The runs

Each row has the runs in order, in ms, on idle 32-core VMs with Linux 6.18 and no AVX-512. The first three rows alternated on one VM. The rows of `84377e50` ran on another, with no older version beside them.

| scenario, measure | version | runs |
|---|---|---|
| `storm-plain`, stall p99.9 | 0.3.1 | 709; 1,036; 684 |
| | before these changes | 807; 791; 717 |
| | `1c426132` | 659; 631; 672 |
| | `84377e50` | 877; 549; 737 |
| `push-storm-plain`, stall max | `1c426132` | 529; 669; 597 |
| | `84377e50` | 598; 650; 554 |
| `-scaled`, stall max | before; `1c426132`; `84377e50` | 2,738; 838; 799 |
| `storm-plain-per-core` without short flows, µs a flow | `84377e50` | 6.1; 6.3; 6.1 |
| 200,000 Linux clients, stall p99.9 | conntrackd | 1,672; 1,248; 1,270 |
| | `84377e50` with XDP | 3,528; 3,981; 3,659 |
| | without XDP | 2,146 |

The per-core scenario's short flows make its cost unmeasurable, since their lost SYNs return after 1 s. A flow is four frames, so 6.1 µs is 1.5 for each, against the roofline's 0.9.
The push storm's receive threads were 88% busy at its peak, and 5.6 µs for 300,000 flows are 280 ms of six cores.

**The storm of Linux clients is far slower than before recovery moved into the program,** when it took 1,577 ms and 9.0 s of the gateways' CPU on another VM. It now takes 21 s, and the hosts' time has doubled. No run shows which change did that.
The likely cause is that a TUN agent bundles its answers in a storm. The program then sends each query alone and with no window, and a worker must still handle every answer.
On a loaded machine, a build from before this entry's changes took 3,843 ms, and one with them 4,160.

One attempt suspends the program's queries for 5 s once most claims arrive bundled. On that machine, unoptimized, it took 3,865 and 4,349 ms against 5,374 and 4,944, and gained nothing with 100,000 clients.
That is too noisy and too small to confirm the cause, so it is not in the product.

## The causes in the storm of Linux clients

One build with switches ran on an idle 32-core VM with Linux 6.18, and the survivor's counters were read after each storm. Each figure is one run, and counts are in thousands.

| variant | stall p99.9, ms | gateway CPU, s | the program's queries | packets that found their ring full | failed lookups | backends' retransmissions |
|---|---|---|---|---|---|---|
| unchanged | 3,281; 4,117 | 18.4; 22.5 | 40; 73 | 461; 476 | 27; 49 | 129; 236 |
| without XDP | 1,788; 2,102 | 10.6; 12.1 | | | 1; 0 | 6; 6 |
| version 0.3.1 | 1,920; 2,044 | 10.3; 11.1 | | 13; 33 | 0; 0 | 45; 52 |
| its gateway with today's agents | 1,362 | 8.1 | | 0 | 0 | 0 |
| 4,096 transmit chunks | 2,941 | 17.4 | 57 | 441 | 8 | 121 |
| agents do not bundle; also with those chunks | 1,911; 1,932 | 11.0; 11.3 | 49; 44 | 278; 346 | 0; 0 | 29; 56 |
| the program does not query | 1,559 | 9.5 | 0 | 135 | 11 | 0 |
| and those chunks; and agents do not bundle | 2,647; 1,554 | 13.0; 9.2 | 0 | 320; 80 | 32; 1 | 36; 3 |
| and instead a ring's plain packets take 1/32 of their work units, as in 0.3.1 | 2,440 | 13.7 | 0 | 210 | 34 | 76 |
| **that, with rings of eight times the size**; also with the chunks; also with a window of 256 | 1,493; 1,493; 1,530 | 8.7; 9.0; 9.2 | 0 | 0 | 0 | 0 |
| the second of those, with eight times a ring's budget | 2,886 | 15.5 | 0 | 0 | 0 | 86 |

The gateway is the cause, and the cost of single queries is not: the program asks about only a fifth to a third of the flows. The counters show two other effects.

- **The program's queries bypass the worker's window.** The responses of those flows come back in bundles, which wait for a worker. Both ends then retransmit, and each copy is now a hit, which is forwarded and answered. The gateway forwards 1.3 to 1.8 million packets instead of 0.65.
- **The rings overflow.** A miss then takes the TUN device, whose queue the kernel selects, so two workers probably hold copies of one segment. The later copy has an old acknowledgment, which its holder does not claim, and its lookup widens and fails. That chain is inferred from the code and the failed lookups.

**A first fix failed.** It combined the suspension above with outside rings of 16 MiB, and took 3,112, 3,258 and 2,555 ms, alternating with 1,888, 1,870 and 2,132 without XDP.
The program still sent 54,000 to 70,000 queries, so a worker notices the bundles too late. And without the lower work units the larger ring became the queue, in which no repeat is dropped: 52,000 to 84,000 were, against 410,000.

[A later entry](storm-regressions.md) has the fix, and shows that the program's queries were not the cause.
