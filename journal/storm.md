# Making the storm fast

## Problem

At the baseline, `9a80884`, `storm` broke no flow, but its p99.9 stall was 770 to 2,441 ms on an idle machine, and each run refused
12,000 to 139,000 connections. The target is 300 ms. Recovery is about a millisecond of work for one flow, so the rest was queueing: the cluster
completed 350,000 to 550,000 exchanges a second while 1.5 million a second arrived.

Two kinds of run are below. **Full** is `storm` on an otherwise idle 32-vCPU machine, two commits alternately, three runs each. **Quarter** is
`storm-quarter` on 8 cores of a busy machine, one run a step with a profile. Quarter runs chose the next step; only full runs support a claim.
Times are milliseconds.

## What the profile said

Gateway workers were 75 to 80% kernel. Our own code had no hot spot anywhere: the largest entries were the first touches of a flow in each table.

The design counts on bundles to make queries and forwarding cheap, and they were nearly empty. A turn took 256 packets and spread them over 200
backends. So a recovery cost up to six datagrams at about 4.5 µs, and a backlog never made a worker more efficient, because the turn's budget was fixed.

## Steps

| step | commit | quarter: stall p99.9, recovery max | quarter: CPU in the 1.3 s around the storm | verdict |
|---|---|---|---|---|
| turns of 2,048 packets | in `222904e` | 1,696, 1,052; 7,849 refused | 6.9 s | kept; the fixed budget was the cause, but alone this did little |
| and a delay of up to 3 ms while bundles are sparse | `222904e` | 1,049, 354 | 6.5 s | kept. [bundling.md](bundling.md) has its own gain: 30% of gateway CPU |
| prefetch a batch's flows; no allocation for a device's first suspect | `b98fa5d`, `284ae72` | 1,409, 945; 15,075 refused | 6.7 s | kept on the profile: see below |
| *the same binary under a real-time scheduling policy* | | 313, 208 | 7.9 s | the rows above had measured the other programs |
| mimalloc | not committed | 352, 168 | 8.0 s | rejected: no gain, and gateway RSS doubled from 80 to 163 MB |
| load threads wake at most every 1 ms, not every 200 µs | `99efcd3` | 254, 104 | 5.4 s | kept |

Prefetch, by the profile: the gateway's cache lookup fell from 159 to 86 ms, prefetch included, and the agents' from 235 to 196 ms plus
about 40 ms of index lookups, which is no gain there. It also moved the misses on sockets and application state. It was not timed alone in a full run.

| full runs | start: stall p99.9 | candidate: stall p99.9 | recovery max | CPU of the whole run |
|---|---|---|---|---|
| all of the above, against the baseline | 2,441, 1,032, 770 (all invalid) | 483, 373, 475 | 1,723, 1,056, 643 → 348, 254, 308 | 819 → 394 s |
| bundles before single datagrams, turns of 1,536 (`78ace43`); load threads by share of flows, larger malloc cache (`9c48145`) | 696, 737, 528 | 508, 489, 467 | 382, 525, 347 → 322, 307, 258 | 425 → 416 s |
| 24 threads for each load role, below the gateways' priority (`6d16f8a`) | 741, 451, 424 | 399, 475, 428 | 391, 255, 215 → 227, 208, 240 | 381 → 460 s |

Each row ran on another machine, and they differ by a third, so only the two sides of one row compare. The second row's two commits were not timed apart.

- **Bundles first.** A turn sent its datagrams in the order of creation, so queries left last. The next turn began at once, found no answers, and
  they waited for all of it. Each of a recovery's three passes through the worker cost two turns.
- **More threads** was a guess from the shape of the timeline: completions fall from 90,000 to 45,000 in each 100 ms half-way through, as they would if
  10 of 37 busy threads shared cores. The median stayed inside the earlier range and the generator used a quarter more CPU, so `425da34` removed it. It did have the
  better worst run, and may deserve a longer trial.

## Delaying connections before refusing them

The first idle runs of `storm-ecmp` and `storm-one-survivor` broke no flow but were invalid, six of six: workers refused 15,000 to 86,000 connections once their backlog
was 500 ms old. That limit assumed that a storm is over by then. A refusal fails the application's connect, and costs a plain send at the worst moment. A worker now drops
SYNs from 500 ms on, so that they are repeated, and refuses only from 3 s on. The scenarios and the lab's rules are unchanged.

## Wrong guesses

- That `nice` would protect a run on a busy machine. With scheduler autogroups it applies only within one session, and even the group's weight was not enough.
- That allocation mattered. It is about a tenth of the endpoints' time, and a faster allocator gave it back in page faults.
- That cryptography or the recovery table would show. Together they are under 5% of a gateway.

## What is left

A recovered flow costs about 12.5 µs at the gateway, 11 µs at the backend and 11 µs in the device generator (quarter profile, less the background load).
One machine plays all three, so the storm and the new connections need about 12.4 CPU-seconds, or 390 ms of every vCPU. The last flow is
scheduled at 200 ms, so it cannot stall less than about 65 + 390 + 20 − 200 = 275 ms here. The longest stalls are 110 to 280 ms above that, and once 520. The generator itself is late:
storm arrival is 260 to 530 ms. Once a queue passes 180 ms, TCP's retransmissions add load too.

Not tried, in order of promise:

1. Fewer datagrams for each flow. The plain send to the device is a third of the gateway's cost and is the one that XDP removes.
2. Serving hits before misses in a worker, which would protect bystanders but not shorten the storm. (Built later, and it does shorten it: [hits-first.md](hits-first.md).)
3. A 10 ms ACK delay and a 20 ms margin, which would detect the failure 15 ms sooner.
