# Which packet is late in a full-size storm

## The question for many machines

In [`plain-site`](plain-site.md#the-targets-in-runs-10-and-11), the stall p99.9 of devices with Linux's timers was 528 to 774 ms, beside a least stall of 224. The machines mostly waited, and the records showed only that the slowest exchanges took a further retransmission.
One machine cannot carry 40 gateways, 3,000 backends and 400,000 connections a second together, so only many can say:

1. which packet of a slow exchange is lost or late, and at which hop: in a gateway, in an agent, in the lab's trunk or in a VM that has lost its cores;
2. how many lookups need a second candidate or a timeout, with three zones and 1,500 backends in one service;
3. whether the promises still hold at this size after the fixes since version 0.4.0.

The smallest cluster that has kept the promises is that of the last runs: 40 gateway VMs of 6 cores, and 24 VMs of 8 cores for the endpoints.

## Method

`plain-site` ran unchanged on 40 gateway VMs of 6 cores, and on 24 of 8 cores: ten for devices, eleven for backends and three for clients and servers. They had Linux 7.3, and were used in the order in which they started, with none left out.
The trunk had `datagram_bytes = 32000`, a `batch_delay` of 4 ms and a `sweep_rate` of 300,000, as in [the earlier runs](plain-site.md#runs-5-to-11).

Run 1 used `d3a869f0` with a **trace that is not in the repository**. For a quarter of the plain flows it logged each segment, query and answer at each hop: the endpoint's stack, its relay, and both adapters of the gateway. The clocks were aligned by the least delays in both directions.
Each VM also sampled its threads and its steal every 20 ms with `storm_phases`, and its gateway's counters each second.

## The limit

A request needs the device's timeout of 200 ms, its round trip of 20 ms, and two round trips to the backend at the VMs' least 2 ms: **224 ms**. The burst lasts 200 ms, so the last answer is due 424 ms after the kill. Queueing adds nothing: a survivor has 7,700 flows, which are 27 ms of one core.
The trunk's batches add up to 4 ms to each of the six crossings between VMs.

For a push, the slowest 0.1% cannot reach that. A push that arrives just before the routers notice the death, at 140 ms, loses its response. The device repeats it 200 ms later, so a push that was due at 0 takes about **365 ms**.

## Run 1: where the time goes

The run was valid and kept every promise. It established 42.6 million connections and refused none. The trunk lost 441 datagrams of 110 million.
The tables are of the devices with Linux's timers. A duration is p50 / p90 / p99 / p99.9 / longest over the flows, in ms. A finishing time counts from the kill, and is that of half / 90% / the last of the machines.

| phase | 158,495 requests: duration | device hosts finish | gateways finish | 161,739 pushes: duration | backend hosts finish | gateways finish |
|---|---|---|---|---|---|---|
| The generator sends it | 0 / 2 / 27 / 69 / 76 | 202 / 212 / 260 | 257 / 260 / 260 | 0 / 1 / 5 / 10 / 24 | 205 / 211 / 217 | 201 / 216 / 217 |
| It is sent to a survivor | 201 / 204 / 238 / 449 / 2,041 | 518 / 739 / 2,136 | 890 / 2,026 / 2,136 | 91 / 157 / 205 / 323 / 518 | 562 / 580 / 645 | 360 / 565 / 645 |
| It is acknowledged | 63 / 117 / 258 / 337 / 366 | 579 / 808 / 2,306 | 1,080 / 2,120 / 2,306 | 79 / 240 / 335 / 525 / 635 | 699 / 733 / 754 | 679 / 715 / 754 |
| The response arrives | 0 / 0 / 0 / 0 / 58 | 579 / 808 / 2,306 | 1,080 / 2,120 / 2,306 | 0 / 18 / 120 / 235 / 709 | 735 / 929 / 942 | 696 / 847 / 942 |
| **Stall** | **258 / 284 / 456 / 595 / 2,230** | | | **175 / 304 / 453 / 600 / 911** | | |
| The report's p99.9: this storm; other exchanges during it | 598; 234 | | | 602; 179 | | |

The shares are of a role's cores in the 600 ms after each kill, for requests and then pushes. *Sending* is the trunk, the VM's tunnel and its driver. No role used the disk.

| role | computing | sending | stolen | idle |
|---|---|---|---|---|
| gateways | 17%; 19% | 24%; 25% | 3%; 3% | 57%; 54% |
| backend hosts | 39%; 42% | 18%; 17% | 2%; 1% | 44%; 40% |
| device hosts | 28%; 28% | 22%; 21% | 9%; 9% | 42%; 44% |

A gateway's computing is what the other columns leave. Its two workers had 7%.

### Why the last were last

**No traced slow exchange lost a packet after the routers had moved.** There are three causes.

| cause | requests over 450 ms, of 1,716 | traced pushes over 450 ms, of 408 |
|---|---|---|
| One device host lost 53% of its time to steal. Its threads delivered packets up to 138 ms late, and earlier delays had raised its devices' timeouts to as much as 2 s. | 1,676 | 32 |
| One gateway's workers fell behind while it asked the wrong zone first. | 0 | 203 |
| The device had retransmitted in the first storm, and still had a doubled timeout 10 s later. | 0 | 172 |
| Others: mostly a device whose round trips had raised its timeout above 400 ms. | 40 | 1 |
| **The p99.9 without the three causes** | **322 ms** | **370 ms** |

- **The doubled timeout is a fault of the project's TCP.** One in 39 flows of the second dead gateway came from the first. By Karn's rule the answer to a retransmission gave no sample, and an idle flow gets no later one. Linux ends its backoff there, since the timestamp's echo shows which copy arrived.
- **A fifth of the pushes' lookups asked another zone first,** against 6% of the requests'. A worker [follows the claims](plain-storm-queries.md#causes-that-were-removed), and the first storm had left each one at the first dead gateway's zone. Most gateways changed within 60 ms of the first miss, after about 3,000 to 8,000 queries of workers.
  At one, the workers got under half of their usual CPU time for 30 ms, with no steal and with idle cores, and sent almost no query for 100 ms. The program asked the wrong zone about 4,700 flows meanwhile. The workers then needed 28,000 queries and 350 ms for them, in turns of up to 100 ms.
- Lookups timed out 15 times in the first storm. They did 3,278 times in the second, of which 3,005 were at that gateway.

Steal from 90 to 166 s was 4.2 cores at that device host, 1.2 to 1.4 at two gateways and one client host, and at most 0.7 at the 60 others, with a median of 0.1.

## The changes

A smaller copy reproduces the two storms on 16 cores: six gateways with two workers in three zones, 3,000 backends, 240,000 plain flows, 10,000 connections a second, and an inside round trip of 8 ms. Each survivor gets about as many flows as at full size.
One build had a switch for each change, and the variants alternated. The machine's load average was 54 to 114, and the generator ran up to 55 ms late, so **only the counts are firm**. All runs kept the promises.

| variant | queries of workers, thousands | flows that the program recovered, thousands | requests: stall p99.9 | pushes: p99 | pushes: p99.9 |
|---|---|---|---|---|---|
| Neither change to the program | 87; 94; 94 | 42; 40; 42 | 352; 338; 334 | 397; 399; 401 | 541; 553; 553 |
| Grants for the candidates (`2a934324`) | 82; 86; 71 | 50; 49; 54 | 428; 328; 315 | 406; 391; 395 | 590; 565; 553 |
| That, and the next zone after a denial (`7a0adbd1`) | **31; 32; 43** | **67; 67; 64** | 336; 436; 342 | 389; 393; 465 | 557; 541; 594 |
| A second series: both, without the end of the backoff | | | 334; 553; 946 | 498; 489; 979 | 573; 618; 1,090 |
| With it (`d3b5f800`) | | | 434; 311; 721 | **406; 436;** 1,139 | 549; 610; 1,262 |
| With it, and an early probe, which is not in the product | | | 367; 303; 557 | 389; 430; 442 | 496; 594; 606 |

In the third round of the second series the machine was saturated, and the generator ran up to 122 ms late.

- **The end of the backoff.** Each retransmission timeout advances the TCP's timestamp, and an echo of that value ends the backoff. A late answer to the original keeps it, as Karn's rule needs. The marks stop after a connection's first 320 MiB, since those of a long outage would otherwise make a current echo look stale.
  The library and the proxies use this TCP, but the gain in the lab is that of its emulated Linux devices, so **it counts as the test bed's**. Devices with lwIP's timers have no timestamps, and are unchanged. It adds one comparison to an acknowledgment, and no state.
- **The next zone.** A denial's frame becomes the parked segment again, and runs through the program a second time with a cursor in the query's id. A tail call does that, so the verifier checks the scan once: 317,000 instructions on Linux 6.1 and 298,000 on 6.12. A hit pays two stores of a byte.
  It cuts the workers' queries by about 60% and **shortens no stall here**, where no worker falls behind. It has a cost: the zones are asked in turn, so a late backend in the second zone delays a flow of the third. Such a query therefore times out after 100 ms, whatever the latency of recent claims.
- **Grants for the candidates.** The program asks only a backend with a grant, which a worker recorded with the first packet. A gateway has had none from other zones, and a zone that claims nothing never got any. The controller now records up to 32,768, each once, for 8 bytes of a set each.

### What was not kept

- **Sending a long turn's output early.** A worker that gets a third of its core reads new input for up to 110 ms, and sends no query meanwhile. Sending every 4 ms fed the turn with its own answers: 124 ms instead of 22, and a p99.9 of 590 against 569 ms in one run each. That build also undercounted denials in the turn's budget, so the idea is not refuted.
- **An early probe.** A backend probes a gateway only after four unanswered segments. With fewer, a plain flow waits 250 ms beyond its first timeout, since the peer may delay its ACK, and so leaves a dead gateway after about 370 ms. Probing at that first timeout moved a single push within 200 ms in the simulator.
  But behind a sudden queue of 1.5 s, `first_bytes_pass_a_queue_that_outlasts_every_deadline` then took 8.3 s against its bound of 8. That was not traced, so `a5dbac40` has the change, and `e105a611` removes it.

## The question for a second run

The changes since run 1 end the backoff, and keep the lookups of another zone's flows in the XDP program. One machine cannot say:

1. whether the pushes' tail is then that of the limit, with 38 survivors of which the slowest sets the p99.9;
2. what a query to a dead zone's backend costs the live flows when a third of 3,000 backends die, and whether the promises still hold then.

## Run 2

It had the three changes on `926c9a90`, before the shorter timeout, and the trace. The cluster started with two more gateway VMs and three more of 8 cores. **Those with the most steal in a load of 3 s were left out,** which predicted little: the two worst in the run had shown none.

The run was valid and refused nothing. **It violated P4 for two flows,** by 27 and 50 ms, and kept the other promises.

| phase | 158,495 requests: duration | device hosts finish | gateways finish | 161,740 pushes: duration | backend hosts finish | gateways finish |
|---|---|---|---|---|---|---|
| The generator sends it | 0 / 1 / 8 / 16 / 25 | 202 / 208 / 211 | 205 / 211 / 211 | 0 / 3 / 24 / 52 / 70 | 207 / 237 / 250 | 206 / 249 / 250 |
| It is sent to a survivor | 201 / 202 / 205 / 216 / 657 | 400 / 545 / 794 | 343 / 445 / 794 | 87 / 121 / 204 / 353 / 537 | 564 / 587 / 664 | 360 / 569 / 664 |
| It is acknowledged | 71 / 149 / 343 / 434 / 525 | 678 / 703 / 864 | 670 / 677 / 864 | 93 / 250 / 358 / 408 / 504 | 646 / 721 / 772 | 600 / 696 / 772 |
| The response arrives | 0 / 0 / 0 / 0 / 188 | 678 / 703 / 864 | 670 / 677 / 864 | 0 / 8 / 88 / 178 / 385 | 646 / 721 / 772 | 611 / 696 / 772 |
| **Stall** | **264 / 297 / 523 / 588 / 727** | | | **183 / 305 / 459 / 544 / 669** | | |
| The report's p99.9: this storm; other exchanges during it | 590; 211 | | | 549; 178 | | |

| role | computing | sending | stolen | idle |
|---|---|---|---|---|
| gateways | 15%; 15% | 23%; 24% | 5%; 5% | 57%; 55% |
| backend hosts | 39%; 42% | 17%; 17% | 11%; 10% | 37%; 34% |
| device hosts | 25%; 24% | 22%; 21% | 8%; 7% | 46%; 51% |

- **Starved backend hosts made the tail.** One lost 49% of its time in the first storm, and had at least 5,052 of the 5,249 requests over 450 ms. For each other host's flows the p99.9 was 297 to 362 ms. Two lost 43% and 33% in the second storm, and had 1,756 of the 1,859 slow pushes. The p99.9 of the other nine was 442 ms.
- **No gateway fell behind in those storms.** No worker's turn exceeded 36 ms. The program passed 5,600 and 7,600 misses to workers, against 30,000 and 52,000 in run 1.
- **Among the nine hosts' traced pushes, all 23 over 450 ms were of flows from the first storm,** of which there were 839. The others had a p99.9 of 373 ms, against the limit of 365. Most of the slowest waited for the missing early probe, since another zone's backend has only two or three flows on a gateway. The rest waited for a denial from a starved host.
- **The two violations** were at one gateway, 4 s after the zone's loss. Its VM lost 2.2 to 2.7 of 6 cores in those seconds, and its workers got 35 to 60% of the time of their turns. The program had stopped querying 2 s earlier, as it does when most lookups fail, so the changes had no part.
  The live flows' first queries waited in the scheduler among those of the lost flows, as in [run 9](plain-site.md#the-violations) of the earlier series. That is a storm [beyond the survivor's capacity](../docs/overload.md), and it is **not fixed**. Up to a third of every gateway's queries in those seconds are retries, presumably to the dead zone, which a backoff for each silent candidate would save.

Steal from 90 to 166 s was 4.1 and 1.9 cores at those backend hosts, 2.1 at that gateway, 1.1 and 1.5 at two device hosts, and at most 0.9 at the 59 others, with a median of 0.3.

## Runs 3 to 5

**The target of 450 ms is missed in all three, and two of them violated P4.** They ran `fe166608` without the trace, on one cluster. All were valid, and kept P1, P2, P3, P5 and P6.

The cluster had 43 gateway VMs and 29 of 8 cores. **Each run left out three and five of them,** by their steal in a load of 3 s and in the run before, and kept the order of the others. That helped little: these VMs lost far more time than those of runs 1 and 2, and the loss moved between them within minutes.
So these runs cannot show what the changes gain. Times are p50 / p99 / p99.9 / longest, in ms.

| | run 3 | run 4 | run 5 |
|---|---|---|---|
| flows that violated P4 | **4,429** | 0 | **139** |
| connections refused, of 42.6 million | 3,745 | 0 | 0 |
| **requests: Linux** | 268 / 946 / 1,081 / 1,237 | 270 / 469 / 643 / 803 | 266 / 614 / 737 / 997 |
| requests: lwIP | 1,065 / 1,221 / 1,303 / 1,373 | 1,065 / 1,196 / 1,253 / 1,411 | 1,065 / 1,565 / 1,794 / 1,906 |
| requests: agents | 182 / 569 / 737 / 837 | 177 / 473 / 594 / 826 | 175 / 451 / 737 / 852 |
| requests: unaffected flows | 53 / 241 / 371 / 1,146 | 51 / 129 / 174 / 1,070 | 49 / 234 / 387 / 616 |
| **pushes: Linux** | 237 / 664 / 897 / 1,200 | 203 / 518 / 696 / 1,159 | 201 / 399 / 467 / 670 |
| pushes: lwIP | 237 / 1,147 / 2,097 / 2,217 | 204 / 1,163 / 2,089 / 2,171 | 202 / 1,204 / 2,130 / 2,210 |
| pushes: agents | 251 / 705 / 893 / 1,216 | 199 / 489 / 590 / 687 | 179 / 395 / 436 / 511 |
| pushes: unaffected flows | 57 / 199 / 311 / 2,056 | 54 / 134 / 189 / 2,075 | 48 / 170 / 264 / 1,101 |
| zone: live flows that miss | 83 / 532 / 909 / 1,378 | 76 / 279 / 489 / 1,386 | 70 / 336 / 1,098 / 4,108 |
| zone: wait for the reset | 117,441 / 120,054 / 120,054 / 120,054 | 2,966 / 9,044 / 13,173 / 19,265 | 3,064 / 13,828 / 16,581 / 24,343 |
| the generator's lateness in the three storms | 26; 117; 123 | 47; 58; 86 | 22; 31; 51 |
| the worst steal of a live VM in the two storms | 65%; 60% | 47%; 54% | 68%; 62% |
| datagrams that the trunk lost | 1,256 | 0 | 0 |

The next two tables are read as those of run 1, and the limits are the same.

| phase, with Linux's timers | run | requests: duration | device hosts finish | gateways finish | pushes: duration | backend hosts finish | gateways finish |
|---|---|---|---|---|---|---|---|
| The generator sends it | 3 | 0 / 2 / 9 / 18 / 26 | 200 / 203 / 208 | 207 / 208 / 208 | 1 / 9 / 46 / 85 / 117 | 208 / 248 / 278 | 240 / 276 / 278 |
| | 4 | 0 / 3 / 13 / 31 / 46 | 207 / 224 / 230 | 230 / 230 / 230 | 0 / 3 / 15 / 37 / 57 | 203 / 219 / 247 | 215 / 239 / 247 |
| | 5 | 0 / 1 / 6 / 15 / 22 | 200 / 202 / 203 | 202 / 202 / 203 | 0 / 2 / 9 / 17 / 31 | 203 / 215 / 215 | 200 / 215 / 215 |
| It is sent to a survivor | 3 | 201 / 203 / 246 / 357 / 628 | 607 / 660 / 766 | 568 / 643 / 766 | 105 / 200 / 310 / 600 / 709 | 668 / 750 / 797 | 724 / 750 / 797 |
| | 4 | 201 / 205 / 244 / 352 / 739 | 576 / 702 / 772 | 518 / 636 / 772 | 59 / 166 / 222 / 346 / 525 | 565 / 635 / 656 | 499 / 585 / 656 |
| | 5 | 201 / 203 / 238 / 323 / 476 | 504 / 544 / 559 | 452 / 526 / 559 | 26 / 133 / 200 / 301 / 412 | 562 / 583 / 585 | 322 / 567 / 585 |
| It is acknowledged | 3 | 83 / 205 / 804 / 925 / 1,035 | 1,218 / 1,260 / 1,267 | 678 / 763 / 1,267 | 128 / 267 / 479 / 619 / 973 | 911 / 1,206 / 1,267 | 994 / 1,170 / 1,267 |
| | 4 | 77 / 140 / 258 / 341 / 450 | 695 / 802 / 836 | 682 / 736 / 836 | 101 / 260 / 351 / 424 / 593 | 678 / 830 / 913 | 650 / 753 / 913 |
| | 5 | 72 / 144 / 444 / 586 / 841 | 962 / 1,008 / 1,074 | 514 / 620 / 1,074 | 99 / 267 / 302 / 332 / 517 | 645 / 708 / 723 | 503 / 672 / 723 |
| The response arrives | 3 | 0 / 0 / 0 / 0 / 424 | 1,218 / 1,260 / 1,267 | 689 / 828 / 1,267 | 0 / 0 / 46 / 403 / 668 | 1,015 / 1,237 / 1,267 | 1,004 / 1,209 / 1,267 |
| | 4 | 0 / 0 / 0 / 270 / 471 | 717 / 809 / 909 | 718 / 791 / 909 | 0 / 0 / 170 / 385 / 837 | 913 / 1,080 / 1,174 | 874 / 1,023 / 1,174 |
| | 5 | 0 / 0 / 0 / 0 / 333 | 962 / 1,008 / 1,074 | 515 / 630 / 1,074 | 0 / 10 / 41 / 114 / 357 | 651 / 721 / 723 | 593 / 679 / 723 |

| role: computing / sending / stolen / idle, in %, for requests and pushes | run 3 | run 4 | run 5 |
|---|---|---|---|
| gateways | 14 / 21 / 13 / 52; 14 / 21 / 16 / 48 | 15 / 21 / 8 / 56; 15 / 22 / 9 / 53 | 14 / 21 / 20 / 45; 15 / 22 / 14 / 50 |
| backend hosts | 38 / 15 / 16 / 35; 43 / 15 / 17 / 29 | 37 / 15 / 14 / 36; 42 / 16 / 10 / 33 | 38 / 16 / 6 / 40; 42 / 16 / 5 / 36 |
| device hosts | 25 / 19 / 11 / 47; 25 / 19 / 16 / 43 | 26 / 20 / 18 / 39; 26 / 19 / 24 / 35 | 25 / 19 / 10 / 49; 26 / 20 / 12 / 45 |

### Why the last were last

These runs have no trace, so each cause is from the exchanges' records and the steal of the same 600 ms.

| run | requests over 450 ms | pushes over 450 ms |
|---|---|---|
| 3 | 7,863. Of them 3,714 passed one gateway that lost 65% of its time. Three backend hosts lost 33 to 44%. | 10,631. Of them 4,424 came from a backend host that lost 54%. Six surviving gateways lost 37 to 60%. |
| 4 | 2,087, on all hosts. One backend host lost 47%, a device host 46% and two gateways about 40%. | 3,949. Of them 1,760 came from that backend host, although it lost only 14% then. Four device hosts lost 32 to 54%. |
| 5 | 2,941. Of them 2,820 passed one gateway that lost 64%. | 233, on all hosts. |

- **P4 in run 3** was violated from 131 to 136 s, in no storm, at a gateway whose VM lost 4.4 to 4.7 of its 6 cores in those seconds. Its trunk sockets dropped 1,247 datagrams, and the routers kept sending to it. The largest refusals were in the same seconds.
- **P4 in run 5** was violated from 154 to 157 s, after the zone's loss, at two gateways that lost 1.9 to 4.0 cores then. That is the case of run 2.
- **In run 3 the evicted zone's plain flows waited 120 s for their resets,** against a median of 3 s in the four other runs. **This was not traced.** The sampled gateway had all of the zone's backends as departed by 158 s, and the six that were examined began their resets between 270 and 280 s.
  That is `holder_timeout` after the zone's death, so the likeliest cause is the loss of a gateway that the eviction did not cover. One of the zone's gateways had restarted 3.5 s before it died, as in every run, and another was the starved one.

### Each machine's steal

In cores, as a mean from 90 to 166 s. Gateways have 6 cores, and the others 8.

| hosts, in order | run 3 | run 4 | run 5 |
|---|---|---|---|
| gateways 0 to 9 | 0.1 2.2 2.4 0.3 1.0 0.3 0.5 0.6 0.8 0.1 | 0.1 0.3 0.4 0.9 0.7 0.7 0.2 0.3 0.0 0.1 | 0.3 0.6 0.3 1.5 1.0 0.8 0.9 0.5 0.6 0.1 |
| 10 to 19 | 0.6 1.9 0.9 1.4 0.7 0.6 0.9 1.9 0.1 2.1 | 0.5 0.9 1.6 0.7 1.0 1.3 1.4 0.8 0.1 0.6 | 0.9 2.3 3.1 0.5 0.6 0.8 1.8 0.2 2.0 0.1 |
| 20 to 29 | 0.0 2.6 2.7 0.0 0.9 0.2 2.0 0.9 1.0 1.2 | 0.0 0.8 0.2 1.1 0.6 0.0 0.3 1.4 0.1 0.3 | 1.2 1.1 0.5 1.1 2.2 0.1 1.9 1.7 0.1 0.3 |
| 30 to 39 | 1.3 1.0 0.6 0.4 0.0 0.8 1.7 0.1 0.1 1.0 | 1.5 0.7 0.8 0.1 0.0 0.2 1.0 0.1 0.0 0.2 | 1.2 2.0 0.8 0.3 0.0 0.7 0.9 0.1 0.1 0.8 |
| devices | 0.8 1.6 2.3 0.6 2.2 1.8 0.3 1.2 0.9 2.3 | 2.2 0.4 1.6 1.8 1.6 2.7 2.9 0.7 0.1 1.2 | 0.0 1.5 1.9 0.7 2.4 0.8 0.1 0.9 1.0 1.4 |
| backends | 0.1 2.0 3.1 0.3 3.9 1.7 0.6 0.8 1.9 0.8 0.6 | 1.2 0.8 0.1 1.7 2.0 0.0 2.0 2.1 0.5 0.6 1.5 | 0.1 0.3 0.0 0.6 2.5 2.4 0.9 0.2 0.2 0.7 1.0 |
| clients and servers | 2.8 2.6 1.4 | 1.0 1.4 1.7 | 3.2 0.7 3.5 |

## What stands in the way

1. **VMs that lose a third to two thirds of their time.** Each of the ten storms had one. A device or backend host carries a tenth of the flows and a gateway a fortieth, so the worst one sets the p99.9. Without such hosts' flows it was 322 ms for requests in run 1, and 297 to 362 for each host in run 2. It was 442 for the pushes of run 2. No run shows that the target is met, which needs machines that keep their cores.
2. **The limit for pushes is 365 ms,** since a response that the routers still send to the dead gateway waits for the device's timer.
3. **A backend with few flows on a gateway notices its death late.** The early probe would remove that, once its cost behind a long queue is understood.
4. **A starved gateway keeps its share of the traffic,** and in a zone's loss its live flows wait among the lost ones. Every violation was at such a gateway.

The five runs and a rehearsal cost 218 core-hours.
