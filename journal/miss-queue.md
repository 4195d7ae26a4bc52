# The miss queue of an XDP gateway

[One scheduler](one-scheduler.md) has replaced this queue.

## Problem

`storm-two-cores` sends 300,000 misses to two cores within 200 ms. At `f126b17` it took 3.0 to 3.4 s, and P4 failed for 97,000 to 163,000 flows.
Whatever the program could not park fell to the worker's own tables, at twice the cost. [Earlier attempts](miss-path.md#one-survivor-with-two-cores-a-miss) had all kept that fallback.

## The design

`1e4dfaa` keeps excess misses as raw datagrams in a FIFO. The worker parks the oldest in the **program's** table and sends their queries in bundles, and the program handles every answer.
Backends now answer one backup a datagram, so the program opens over 99% of them, where it had opened 31 to 39%. The answer timeout went from 20 to 100 ms, since it had queried again just when the receive queue was full.
`ae6cb59` gave each chain's head a filter of its keys, so that most misses read no slot.

The measurements of those commits one by one were not kept. Together, at `a6b1803`, they were not enough: one run on a shared VM had a recovery p99 of 2.9 s and a maximum of 17 s. Counters read every 200 ms showed three phases.

| after the kill | what the survivor did |
|---|---|
| 0.1 to 0.4 s | It received only 175,000 of the misses. Recoveries took half of the cores, and its port dropped the rest, along with responses. |
| 0.4 to 0.8 s | It recovered 170,000 flows a second, with only two or three queries in a datagram. |
| from 0.8 s | It sent `Queued` notices, and received resends and then the devices' probes. The rate fell to between 50,000 and 120,000. |

## The changes of `0a2533f`

Each row is one run on a quiet 32-core VM with Linux 6.18, with one binary whose constants were overridden. The scenario's flows opened in 8 s instead of 16.

| | notices after, ms | small window in a burst | least refill | recovery p99 / max, ms | packets a flow | trunk datagrams lost | P4 |
|---|---|---|---|---|---|---|---|
| all three | 1,100 | yes | 1,024 | 1,262 / 1,341 | 5.2 | 1,170 | held |
| early notices | 600 | yes | 1,024 | 1,835 / 3,040 | 6.0 | 1,301 | failed for 260 |
| no small window | 1,100 | no | 1,024 | 1,393 / 1,516 | 5.5 | 2,345 | held |
| both of those | 600 | no | 1,024 | 1,991 / 15,023 | 7.1 | 3,322 | failed for 2,392 |
| smaller refills | 1,100 | yes | 512 | 1,720 / 12,351 | 8.1 | 1,194 | failed for 76 |
| any refill | 1,100 | yes | 0 | 1,712 / 7,318 | 8.0 | 1,311 | failed for 153 |

- **Late notices.** The guess had been that a notice costs as much as the resend that it prevents. But at 600 ms the gateway sent 197,000 notices, where without any it got about 27,000 duplicates.
  Notices only pay against the probes, which start after 1.1 to 1.6 s. The commit sends them from 900 ms, to misses with over 500 ms to go. Those two values follow from the devices' timers, and were not compared with others.
- **A small window during a burst** halves the loss. It cannot end it: receiving and queueing a miss takes about 2 µs, and two cores have 1.3 for each.
- **Refills of 1,024 slots** put about six queries in a datagram.

Four smaller changes were judged only by their share of a profile of the two cores, before and after:

| change | function | % before | % after |
|---|---|---|---|
| no lookup in an empty table | `find_position` | 3.5 | 0.9 |
| prefetching the entries to adopt | the `fold` that reads them, among others | 3.5 | 1.8 |
| scanning for timeouts every 20 ms, not 3 | `poll_table` | 2.0 | 1.3 |
| 64 KiB blocks for the datagrams | `_int_malloc` | 1.3 | 0.3 |

That commit also had the program load a frame's second and third cache line at its start. In the burst, `memmove` fell from 5.9 to 0.6%, but the entry point rose from 2.7 to 6.4, so most of that wait only moved.
Forwarding did not gain either: 993,000, 1,124,000 and 1,142,000 packets a CPU-second, alternating with 1,143,000, 1,152,000 and 1,098,000 at `a6b1803`. So the loads were removed again.

## What remains

There is a cliff at about 1.4 s. A gateway that needs longer gets every waiting device's probes, its port drops again, and a few flows then take 3 to 15 s.
A likely cause is that a device whose one round of probes is lost next resends after 3.5 s, perhaps to the dead gateway. That was not confirmed.

Duplicates stay in the queue, and the worker forwards them. Dropping them was not built, since they were a tenth of the misses and wait behind the originals.

Runs on the shared VM, of which none is a result: with notices at 600 ms, maxima of 15.1 s, 3.0 s and 1.7 s. The last failed P4 later, for 12,890 flows, after the whole VM had paused for about 0.4 s.
While its host withheld most of the CPU, four of six runs of a third of `storm-per-core` and its outbound variant failed P4 before these changes, and one of six after them.

## The generator was the next limit

In `storm-per-core` the program recovered all but 38 of one gateway's 24,906 flows by itself, and still the recovery p99 was 58 ms. A profile of all cores, in the variant with a hot holder, showed each trunk adapter 81 to 84% busy
from 60 to 300 ms after the kill, and each gateway's receive thread 49 to 56%. One thread injected every frame with a system call, and also sent the gateway's output. Each direction now has its own thread.
