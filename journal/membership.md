# Gateway membership

## Problem

Endpoints get the gateway list from any gateway, and a starting gateway needs peers to ask for the directory. No promise depends on the list, but two targets do:
a cold gateway is ready within 1 s, and a drain loses no packet. Gateways keep nothing on disk, restart at the same address, and may not rely on clocks.

The library is `foca` 2.0: SWIM without I/O, so its messages travel in our authenticated `Gossip` frames and its tests run on a virtual clock. Its licence is MPL-2.0; we use it
unmodified. Reading its source before using it showed four gaps between plain SWIM and these needs.

## Measurements

`cargo test --release -p pumice-node --lib measure_convergence -- --ignored --nocapture`: a virtual network with 1 ms of delay and no loss, one seed, one deterministic run.
Each figure is the time until **every** member has the exact list. It leaves out CPU time.

| members | cold start | one joins | one restarts | one drains | one is killed | idle SWIM payload sent by each |
|---|---|---|---|---|---|---|
| 4 | 3 ms | 3 ms | 5 ms | 1 ms | 3.0 s | 308 B/s |
| 40 | 3 ms | 3 ms | 5 ms | 1 ms | 3.2 s | 758 B/s |
| 400 | 6 ms | 7 ms | 7 ms | 1 ms | 4.5 s | 793 B/s |

A kill takes seconds on purpose (probe period 500 ms, suspicion 2 s). Endpoints detect a dead gateway themselves, far sooner, and a false positive here would move flows off a busy gateway.

## The four additions, each switched off alone

**1. Announce to each member on first hearing of it.** One SWIM reply holds about 35 members, and the rest arrive by gossip rounds of 100 ms.

| members | join without | join with | restart without | restart with |
|---|---|---|---|---|
| 4 | 100 ms | 3 ms | 103 ms | 5 ms |
| 40 | 300 ms | 3 ms | 400 ms | 5 ms |
| 400 | the measurement did not finish in 200 s of real time | 7 ms | | 7 ms |

It costs four messages between the joiner and each member.

**2. Announce a state change to every member.** The state is part of the SWIM identity, and foca drops messages addressed to a former identity, so slow dissemination also fails probes.
Without the direct announcement a drain took 90, 391 and 582 ms at the three sizes; with it, one hop. The controllers also exchange their state first-hand, which corrects a stale one.

**3. Tell each receiver which version of it the sender knows.** foca keeps, of two identities at one address, the one that wins our comparison.

| option | verdict |
|---|---|
| Generation from the wall clock | After a clock is set back, the new process loses. foca renews by calling us without the rival, so it would gain one step a round trip against a gap of millions. Not built. |
| Random generation | The new process loses half of the time. Not built. |
| Start at 1 and add 1 on each refusal | Built. It converges, but took 4.0 s against a predecessor at generation 2,001, and every restart raises the generation further. |
| Start at 1, and prefix each message with the version known for its receiver | Chosen: within 10 ms in the same test. There is no clock, and every restart exercises the one code path. |

**4. Keep announcing to seeds and to members that are down.** foca's periodic announcements run only while it has an active member. Two survivors of a dead seed that are partitioned both end up
alone, and would never look for each other. The same loop finds a restarted seed that has no `peers` of its own.

## Limits

Gossip is authenticated but has no replay protection. A replayed message loses to any newer version of a member. Once a dead member's entry has been removed (after an hour), a replay can
list it again until probes fail, which costs endpoints a detour and breaks no promise.
