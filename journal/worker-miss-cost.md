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
