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
  But behind a sudden queue of 1.5 s, `first_bytes_pass_a_queue_that_outlasts_every_deadline` then took 8.3 s against its bound of 8. That was not traced, so the change was left out.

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
