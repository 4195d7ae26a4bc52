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
  At one, the workers got under half of their usual CPU time for 30 ms, with no steal and with idle cores, and sent almost no query for 100 ms. The program asked the wrong zone about 4,700 flows meanwhile. The workers then needed 28,000 queries and 350 ms for them.
- Lookups timed out 15 times in the first storm. They did 3,278 times in the second, of which 3,005 were at that gateway.

Steal from 90 to 166 s was 4.2 cores at that device host, 1.2 to 1.4 at two gateways and one client host, and at most 0.7 at the 60 others, with a median of 0.1.

## The question for a second run

The changes since run 1 end the backoff, and keep the lookups of another zone's flows in the XDP program. One machine cannot say:

1. whether the pushes' tail is then that of the limit, with 38 survivors of which the slowest sets the p99.9;
2. what a query to a dead zone's backend costs the live flows when a third of 3,000 backends die, and whether the promises still hold then.
