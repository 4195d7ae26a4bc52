# Congestion control without shared state

[failover](failover.md) has replaced these rules.

## Problem

On machines that pass 75,000 datagrams a second, a 300,000-flow storm on 40 gateways [never drained](full-size.md). The storm itself is under half a second of each link.
The rest was ours: a device cannot tell slow gateways from dead ones, so it probed all forty; a gateway's sockets were empty, so it shed nothing; and once the queue outlasted a lease, no packet could be served at all.
[Two earlier backoffs](bugs/congestion-collapse.md) had been tuned on three gateways, where a search is three probes.

Each run on real machines cost tens of core-hours, so the first step was a model. It runs the real gateway, agent and TCP with all 40 gateways and a hundredth of everything else: 120,000 flows, 30 backends, and links of 750 datagrams a second
with a queue of 50 ms (a switch) or 10 s (those machines' tunnels). About 5,000 short connections a second fill the links. `cargo test -p pumice-sim print_outcomes -- --ignored --nocapture` runs every case.
It is pessimistic in two ways: traffic between gateways is not scaled down, and a gateway sees 35 heartbeats a second, not 2,000.

## Steps

One gateway dies, behind the deep queue. "Disturbed" is the last time after the kill at which a new connection failed or took over a second; the load lasts 20 s.

| step | 200 connections/s: stall max, probes | 2,000/s: stall max, refused, disturbed | 3,500/s: the same |
|---|---|---|---|
| before | 64 s, 829,000 | 1,177 flows **broken**, 38,830, always | 1,683 **broken**, 68,150, always |
| 1. Searches of three gateways; CONGESTED from heartbeats; SYNs deferred; jitter | 2.5 s, 10,000 | 10.2 s, 36,077, always | 69 s, 68,917, always |
| 2. Devices back off while they hear nothing; TCP's retransmissions withheld; a SYN replaces probes | 2.3 s, 8,000 | 5.6 s, 629, 6.4 s | 14.5 s, 58,526, always |
| 3. No probes under congestion, a second search only after 15 s, query retries after 500 ms under congestion | not run | not run | 3.8 s, 40,679, always |
| 4. Refuse after 3 s; first query retry after 100 ms; a 30 s baseline | 1.3 s, 8,000 | 1.7 s, 0, 2.8 s | 2.0 s, 15,066, 7.2 s |

14 gateways die, with 200 connections a second. Its 42,000 exchanges need about 8 s of the remaining links. It was not run before step 2.

| step | 50 ms queue: stall median / max | 10 s queue: the same | 10 s queue and 1,500 connections/s |
|---|---|---|---|
| 2 | 4.1 / 49 s | 70 / 118 s | 38,621 flows **broken** |
| 3 | not run | 51 / 117 s | not run |
| 4 | 3.5 / 76 s | 26 / 96 s | 41 / 117 s |
| 5. A silent flow returns to the gateway that last reported congestion; no relaying | 3.5 / 38 s | 26 / 60 s | 45 / 115 s |

The changes within a row were made together. What each row answered, from counting frames by type and second:

1. Probes were 80 to 95% of all datagrams.
2. An opener that heard nothing for 3 s sent twelve datagrams, where its whole connection has five. New connections alone then kept the queue full.
3. and 4. The answers to repeated queries were a third of the load: a retry interval of at most 160 ms put four answers into a 500 ms queue. Deferring a SYN five times cost as much as serving it, so only a
   refusal sheds anything. With a 5 s baseline the gateways took a standing 10 s queue for the path's own delay, and cleared the flag.
5. A flow that moved blindly met a dead gateway one time in three, and paid 15 s each time.

## Decisions

**The gateways say how large the cluster is.** Fast and safe searches exclude each other only when many flows search at once, and the gateways know the flow count from heartbeats. A small cluster keeps the 500 ms search for
the last of 40 gateways. In a large one that takes up to 80 s, about as long as one gateway needs to recover 12 million flows. A stale flag is harmless: only flows opened while there were few can have it.
In the lab the flag is shared by the devices of a process, which hides those few.

**Heartbeats measure the network.** They already arrive at a steady rate from everywhere, with the sender's uptime, which gives the one-way delay up to a constant. Loss needed one more byte, a sequence number.
The age of an echoed nonce covers the outgoing queue, but is a period old when it arrives, so it is only a second signal. Probing by the gateway would add load, and was not built.

**A deferred SYN is answered.** Dropping it, as a worker with a full socket does, looks like a dead gateway, and costs moves and probes.

## Failures and wrong guesses

- Refusing a SYN from its third retransmission, within the 3 s, gained nothing and refused 112 connections that would have passed.
- A host failed over only the flows with a timer in the next 2.1 s, and only from a gateway that its search had condemned. With the longer backoff, a flow found the last survivor at 75 s and used it at 92 s.
- With every seed run as a large cluster, 5 of 40,000 missed a 2 s bound, then 13 and 1 of 200,000. The causes, now in the regression list:
  - Inside endpoints backed off blindly too. They hear of congestion at once, so only outside hosts do.
  - A `Query` or `Unreachable` from an uncongested gateway shows a working path, and now suspends the backoff.
  - An opener answered through its dead gateway, because the one that had delivered was still starting.
  - False congestion: a gateway's own pause made its queued heartbeats late, a healed partition made them all follow a loss, and with two endpoints the flag took 8 s to clear. Hence the three exceptions in `congestion.rs`.
  - Under ECMP a second of silence is only the routers' delay, and no longer counts.
- Five more of 400,000 seeds missed P4 after an outage of several seconds: the flow reached a cold gateway, and its next resend was 2 s away. A timely answer now ends the backoff of every flow of the host, and earns up to four quick resends.
- An independent review found four ways to fake or keep the flag. A gateway whose link degraded and then died stayed congested for ever. A flow that kept writing could have its resend deferred until `user_timeout`.
  One lossy gateway refused its share of all connections. One credential could send enough gaps to stop every SYN. So the flag expires, a resend is deferred once, a first SYN is never refused, and an endpoint gives one sample in 400 ms.
- The review also proposed to clear the flag when peers serve endpoints that this gateway has lost. Behind a deep queue the peers' reports are old, so every gateway looks isolated.
  That change, together with discarding late heartbeats that follow a long run of losses, broke 36,563 flows in the model. Both were undone.
- Letting ECMP's extra second apply to SYNs too broke 14,237 flows in the hardest case.
- **The model had unlimited processors, and real machines collapsed again** with the queue in the workers' sockets: [that bug](bugs/unreported-worker-backlog.md). A third place for the queue is the backends' own sockets.
  Their heartbeats are stamped when sent and look timely, so a nonce that advances but comes back 500 ms late now counts too. One that does not advance means a one-way partition, and must not count.

## Result

At `8a788f8` no case breaks a flow. A cell is the median / longest stall in seconds; then the connections refused, of 20 s of load with one gateway lost and 60 s with 14.

| gateways lost | connections/s | 50 ms queue | 10 s queue | ECMP, 50 ms | ECMP, 10 s |
|---|---|---|---|---|---|
| 1 | 200 | 0.2 / 1.9; 0 | 0.2 / 1.3; 0 | 0.1 / 1.6; 0 | 0.1 / 0.6; 0 |
| 1 | 2,000 | 0.2 / 1.9; 0 | 0.3 / 1.6; 0 | 0.1 / 2.2; 0 | 0.1 / 1.0; 0 |
| 1 | 3,500 | 0.2 / 2.0; 1,188 | 0.3 / 2.1; 12,275 | 0.2 / 2.5; 2,268 | 0.1 / 2.0; 23,975 |
| 1 | 6,000 | 0.6 / 13; 56,158 | 30 / 51; 123,725 | 0.4 / 7.6; 73,916 | 2.7 / 51; 129,061 |
| 14 | 200 | 3.5 / 32; 899 | 24 / 74; 4,548 | 3.9 / 22; 1,194 | 33 / 68; 8,460 |
| 14 | 1,500 | 3.7 / 48; 10,487 | 38 / 93; 78,740 | 4.1 / 34; 15,065 | 62 / 94; 89,555 |

## What remains

Behind a 10 s queue, a load of 120% of the links is refused almost entirely for as long as it lasts, since each opener repeats its SYN four times before the refusal arrives. Under ECMP that state can outlast a storm at 70% load.
Losing 14 gateways at 1,500 connections a second uses three quarters of `user_timeout`. All three are reasons to keep queues short.

## After a second million seeds

Running the first million scripts in the other cluster size gave seven late recoveries or resets, by up to 1.3 s. Each followed seconds in which no gateway that the device knew was running.

| cause | fix |
|---|---|
| After reaching a live gateway, a flow had one quick resend, which went to a dead one. | Each of the first four answers earns four. |
| A device that heard nothing soon waited over a second, so two resends did not fit 2 s. | At most 900 ms for the first 4 s. |
| Searches were 15 s apart, and only they asked the seeds. | Resends probe the unlisted seeds. |
| In two seeds, a denial came back after a tiny cache had evicted the session, again and again. More resends had hidden that. | An aborted flow denies the session with its backup, and a gateway ignores an attached backup of a denied session. |

Both millions then passed. The changes were made together. They cost margin where it is thinnest: with 14 gateways lost behind the 10 s queue, the longest stall rose from 74 to 79 s at 200 connections a second, and from 93 to 105 s at 1,500.
No case of the model breaks a flow. They have not run on real machines.

Shared outside hosts were suspected of the [collapse at full size](full-size.md), with five recoveries for each flow. The model does not reproduce it: with shared hosts its twelve cases break no flow, and losing 14 gateways
costs at most 85,000 recoveries for 42,000 flows. Its hosts and gateways have unlimited CPU, which [was the difference](endpoint-overload.md).
