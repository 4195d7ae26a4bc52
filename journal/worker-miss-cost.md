# The worker's share of an XDP storm

In `storm-one-core-overloaded` (150,000 flows, one core) and `storm-two-cores` (300,000, two cores) the survivor is saturated, so the stall is its CPU time.

Unless a table says otherwise, a figure is one run on a Zen 5 VM with Linux 6.18 and 32 cores, of which the lab had 8 or 16 to itself while others were busy. Equal builds differ by up to 50% there, so the receive thread's time, which these changes do not affect, serves as the yardstick.
The runs use copies of the scenarios in which the flows open in 6 and 9 s. Times are in ms.

## Where the time went at `d3a869f0`

**The limit.** A flow is four frames: the miss, the answer, the response and its ACK. The program alone recovers one in 3.5 µs, which makes 525 ms for each core. The first miss arrives 73 ms after its request, and the last request is due at 200, so served in order the last flow stalls for about 420.

| phase: p50 / p90 / p99 / last | one core | two cores |
|---|---|---|
| The generator sends the request | 0 / 9 / 20 / 20 | 1 / 96 / 188 / 191 |
| Detection: it is sent to the survivor | 73 / 79 / 82 / 88 | 75 / 153 / 220 / 234 |
| Recovery: the response arrives | 509 / 769 / 941 / 1,009 | 872 / 1,317 / 1,407 / 1,438 |
| **Stall** | **587 / 848 / 1,020 / 1,093** | **898 / 1,404 / 1,552 / 1,616** |
| Finished, counted from the kill | 704 / 1,013 / 1,189 / 1,262 | 1,021 / 1,527 / 1,686 / 1,699 |
| The machine's steal in the whole run, s | 0.8 | 0.9 |

| the survivor's cores, from `perf` | receive thread | worker: computing | worker: in the kernel | idle | work done |
|---|---|---|---|---|---|
| one core, 0 to 1,100 | 444 | 341 | 91 | 198 | 150,000 flows |
| two cores, 100 to 550 | 424 | 262 | 144 | 44 | 300,000 misses queued |
| two cores, 600 to 900 | 284 | 255 | 33 | 8 | 90,000 flows recovered |

So the worker took about 3 µs a flow on one core, and 4.5 on two. None of its symbols had 5% on one core. The largest were the heap of the recoveries' timers, copies that wait for memory, and the scheduler's work for each answer.

**Why the last were last.**

- **The port dropped their requests.** It holds 25,000 packets, and the receive thread gets only half of a core while the worker reads. The outside ring of 4 MiB overflowed too, so the receive thread then ran the kernel's UDP path. Such a device next tries the dead gateway, and returns after 0.8 to 1.0 s.
- **A storm that lasts that long gets all waiting requests again.** On two cores, 131,000 duplicates and 60,000 `Queued` notices halved the rate of recoveries from 1.0 to 1.3 s.
- **New connections went ahead of waiting flows.** The bound of 2,560 unanswered queries did not apply to SYNs, so they took the rest of the shared window. A connection costs as much as several recoveries.

## The changes

| | worker's time ÷ receive thread's, one core | stall p99.9: one core; two cores |
|---|---|---|
| `d3a869f0` | 0.97 | 1,073; 1,614 |
| no recovery for a packet that the program holds (`0b7dfbf0` again) | 0.92 | 864, 905; 1,761 |
| and the changes below | 0.70 | 766; 950, 975 |

`0b7dfbf0` alone gained less than [when it was first built](storm-regressions.md#a-burst-beyond-one-core). The table below has the worker's time in the symbols that each further change affects, for the 145,000 queued flows of one profile before and one after.

| change | before | after |
|---|---|---|
| The ring's reader publishes its position once for a batch, and prefetches 4 KiB ahead. `Packet` frames are decoded inline, without iterator adapters. One pass over a bucket tells whether the program has the session. | 66 | 26 |
| The answers of one poll to one run of queries are one sample for the scheduler. | 33 | 11 |
| The program's slots are prefetched eight misses ahead, and a run's queries share their route. | 22 | 15 |
| A held block has 122 bytes in place of 116, and is prefetched without being read. The lab's request is 120 bytes, so this gain depends on the size. | 31 | 23 |
| Requests that draw no notice become delayed in groups. | 4 | 3 |

**SYNs wait while a miss does,** as they do on sockets. In the two-core storm no SYN then leaves for 0.9 s, against about 20,000 before. Up to 4,000 of them are refused, as up to 7,000 were before.

**The late flow of `0b7dfbf0`** came back once, on two cores, before the other changes. Its records show a backend whose response had gone to the dead gateway. The device had the resent one at 0.9 s, and the backend got its ACK only at 3.8 s.
That run's trunk lost 1,617 datagrams of many packets each, and its storm lasted into the wave of duplicates. That two of this flow's packets were among them is an inference.

**Wrong guess:** huge pages for the heap (`glibc.malloc.hugetlb=1`) changed nothing, with a ratio of 0.70 against 0.68 over a whole run.

**Cost.** A worker's outside ring takes 12 MiB more, unless it has plain peers. A lost query is repeated after 100 ms in place of 40.

## After these changes

| two cores, with the lab on 32 | p50 / p90 / p99 / last |
|---|---|
| The generator sends the request | 0 / 2 / 8 / 13 |
| Detection | 72 / 75 / 82 / 107 |
| Recovery | 506 / 724 / 794 / 1,000 |
| **Stall** | **582 / 798 / 870 / 1,072** |
| Finished, counted from the kill | 687 / 978 / 1,062 / 1,207 |

| the survivor's cores | receive thread | worker: computing | worker: in the kernel | idle | work done |
|---|---|---|---|---|---|
| 100 to 350 | 230 | 184 | 55 | 25 | about 270,000 misses queued |
| 450 to 950 | 593 | 241 | 45 | 102 | about 195,000 flows recovered |

The worker now takes about 2.3 µs a flow, and the receive thread 3.9. The last 300 flows fit the 23 datagrams that the port dropped.

## Beside 0.4.0

These runs use the scenarios as they are, and include the lab's own savings of `c1ef5542`. No run violated a promise. Each cell has the stall's p50 / p99.9, and the generator's lateness in brackets. The steal was 0.6 to 5.2 s a run.

| Zen 5, busy | 0.4.0 | new |
|---|---|---|
| one core, side by side¹ | 700 / 1,130 (80); 618 / 934 (53); 709 / 995 (44) | 522 / **745** (45); 434 / **631** (27); 459 / **659** (39) |
| two cores, alternating, at `fd7a4e72` | 676 / 1,171 (411); 602 / 979 (93); 774 / 1,581 (86) | 496 / **893** (68); 508 / **1,106** (48); 549 / **901** (73) |
| one core, 600 backends, no skew, another seed¹ | 664 / 987 (15) | 532 / 770 (37) |
| one core, 12 backends, skew 2, another seed¹ | 573 / 881 (21) | 451 / 606 (23) |

¹ With the larger table of the next section. The last two rows have the shorter set-up.

`push-storm --xdp` had no late flow in two runs, at 684 and 590. Forwarding and connections were not timed apart.

**On a quiet Zen 3 VM both targets are missed.** With bound receive threads, one core took 1,294, 1,327 and 750, and two cores 2,040, 1,466 and 1,401. The generator was at most 27 ms late. 0.4.0 did not run there, and had taken 1,376 and 1,540 to 2,294 on such VMs.

## Tried and removed

`0a34677a` removes these three.

| change | effect on the counters | stall p99.9 |
|---|---|---|
| `433b0dc2`: a worker sleeps after a burst's turn in which it was preempted for 40% | The receive thread got 80% of its core. | Two cores: 1,081, 1,057, 1,262 and 1,327 with it; 950, 975, 1,245 and 852 without. One core: 831 both ways. |
| `8170ff0f`: 8,192 slots in place of 4,096, for 3.4 MB a worker | The program opened 99.7% of the answers, against 89 to 98%. | Zen 3, alternating with the runs above: 1,024, 1,221 and 922 on one core; 1,876, 1,548 and 1,270 on two. |
| `8a7b7a59`: the lab binds each receive thread to one core | One profile had shown both on one core from 180 to 320 ms, while the port dropped. | Never compared alone. The port still dropped in five of six runs on Zen 3. |
| A bound of 1,536 unanswered queries, not committed | The program opened 95% of the answers. | Two cores: 1,229, with drops at the port. |

## What stands in the way

- **The receive thread has two thirds of the time:** 0.9 µs to pass a miss on, and 3.0 for the other three frames. It alone is above the limit of 3.5 µs, so a worker that cost nothing would gain a third.
- **The worker's rest is flat.** No instruction has over 4% of it, and the largest wait for memory.
- **The first 200 ms overflow the port** whenever a miss takes the receive thread over about 1 µs. One lost datagram of the trunk has dozens of requests, and 300 set the p99.9.
- **From about 0.9 s on, every waiting device resends.** On Zen 3 the two-core runs got 111,000 to 285,000 duplicates, each of which crosses the ring. Dropping them in the program needs it to know the queued sessions.
- **Not built:** a table in which the program parks a whole storm, so that the worker queues only session ids. It should save the worker about 1.5 µs, and takes 40 to 110 MB of kernel memory for each worker.
