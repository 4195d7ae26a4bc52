# One immutable epoch for each incarnation

## Problem

Two processes can have one identifier: a backend is replaced while the old one hangs, or a suspended VM resumes. Gateways must pick the same one, and a denial of the loser must not reset the winner's flows.
Version 0.3.1 recomputed that order from uptimes, ranks, the gateways' clocks, questions to peers and the idle times of flows, and an endpoint could raise its counter later. So a process could reset the flows of one that then fenced it.
Each [correction](bugs/wall-clocks-misorder-processes.md) left a narrower case. Five tests were expected to fail, and ten of the 17 failures in a million fresh seeds were late resets from that cause.

## Decision

An incarnation's epoch is its start on a hybrid logical clock, and is fixed when a gateway first accepts or fences it. The higher epoch fences the lower, and a denial resets only flows of the same incarnation or a lower one.
Heartbeats and their answers carry the clock in both directions. The epoch has the position and the unit of the former counter, so stored backups and state files compare correctly. Copies of one incarnation have a separate `takeover_count`.

The questions to peers, the start bounds, the clock check, the idle times, the sleep detection and frames 85 and 86 are gone.

| option | result |
|---|---|
| A Lamport counter, taken at the first answer | In a prototype, at least 14 of 2,000 seeds failed, since an older process that is answered later wins. So the uptime is subtracted. |
| No wall clocks, only the logical one | In a prototype, three of the five tests failed. After a restart of everything, wall clocks are the only input. |
| One number for epochs and takeovers | Of two copies that were made before any answer, the one that is resumed later has the later start, and would displace the one that serves. |
| Ignoring times over ten years ahead | A gateway that starts in 1970 would ignore every endpoint. The limit was then 100 years, but a backend that was 110 years ahead got an epoch that no successor could reach. It is now 300, which exceeds the range of Linux's clock. |
| **A hybrid clock with the wall clocks as its floor** | The five tests pass. Of 19 seeds that the journal names for this cause, 17 fail in 0.3.1 and none now. |

## What went wrong on the way

The former rule that a process registers only with the higher counter had also protected other things, which a comparison of epochs alone lost.

1. The model check found that a late heartbeat of a dead predecessor replaced the entry of its departed successor, after which a late heartbeat of that successor revived it. A heartbeat now replaces another incarnation only with a later nonce.
   Comparing with the latest nonce in every case would starve a successor whose round trip exceeds a period, so against a process in lease the first nonce counts.
2. In seed 610007788, an old process that was being fenced took the identifier back at its successor's goodbye. It now stays fenced for a lease after the successor's last heartbeat.
3. The first version fixed the epoch only at an acceptance. In seeds 1630004448 and 1630004796, a process that was being fenced followed a jump of the cluster time, and overtook its successor. *Fenced* now fixes it too.
4. The two extensions made the longest heartbeat 17 bytes too long. A sender with about 16 services now omits its response times if it would not fit.

## What remains

No order is free of clocks after a total loss. In one execution A ran first and died with every other process, and B starts. In the other, B ran first and A starts. The new process and the cold gateways have no input but their clocks.

The simulator no longer hides suspended or young old processes from gateways. It still hides clones. It does not suspend a process that no gateway has accepted, since that one starts, for every observer, when it resumes (seed 610008280).

Of 90,000 fresh seeds (60,000 from 610000000, 10,000 from 1630000000, and 20,000 with NATs from 4620000000), seven failed:

| seeds | cause |
|---|---|
| 610018788, 610031394, 610034381 | A gateway with an unset clock fixes too low an epoch. The successor is fenced, or its predecessor's flows are reset late. It is fixed, as described below. |
| 610024872, 610045837, 610055677 | A gateway hears an old process without its successor, and gives it a new flow, which fails once that process is fenced. The guarantees allow that, and the simulator's record was wrong. In two, the acceptor got no segment and left no record, so the checker blamed the successor. In the third, a suspended process recorded the times of its stopped clock. Both are fixed, with no change of the checker. |
| 610011731 | P4, by 0.4 s, in 0.3.1 too: [a resend to a failed gateway](bugs/fresh-seeds-are-late.md#resends-to-failed-gateways). It is fixed. |

In seed 40998, a gateway had found a backend's former address silent, and so relayed the misses of its new one to a dead peer for 2 s. Only a silence since the holder's registration counts now.

Two more seeds left a suspended process unfenced. The simulator had set its clock back at the start of the pause, and a renewal of its credential during the pause then read a wrapped time. The clock is now set back at the end.

The first kind was worse than in 0.3.1, which passes those seeds by raising the counter later. It takes a backend that restarts with its clock set back, and a gateway that has an unset clock, has heard no other endpoint, and answers first. The simulator gives one gateway process in eight such a clock.

| remedy | result |
|---|---|
| The verdict of a starting gateway does not fix the epoch. | It repaired one seed and broke three, in which an old process that only a starting gateway had answered followed a later jump. |
| The epoch is fixed only after a lease. | Not built. A VM that is suspended in that lease would fence its successor, which needs no wrong clock. |
| Every gateway registers no new process until it has heard a survivor, or for a lease. | Not built. It is the only complete remedy, but every new cluster would start 3 s later. |
| Only a gateway whose clock is over 1 s behind waits so. | The three seeds pass, but one backend whose clock is ahead delays the start of all. |
| **Only one whose clock is over a year behind waits so.** | The three seeds pass, and four more. A clock that is set but behind the cluster time stays a [known issue](../docs/known-issues.md). |

After these fixes, 1 of 50,000 seeds from 620000000 fails, and none of 15,000 with NATs from 4630000000. The seeds below 100,000 were swept before the last remedy, and its failures were replayed with it. These still fail:

| seeds | cause |
|---|---|
| 20247, 23603 | The stated assumption does not hold. The only inside endpoint restarts with its clock set back, and the only gateway has an unset clock and has never heard its predecessor. No running process has the former cluster time, so lost flows time out. Version 0.3.1 passes both. |
| 40175 | Two processes of one identity start 0.2 s apart in an outage, and the successor is accepted first. Another host then advances the cluster time by a day, before any verdict reaches the first. The guarantees let either win then. |
| 620033508 | The known issue: a predecessor's clock was a day ahead, and a gateway that has just restarted accepts the successor before it hears a survivor. |
| 91531 | P4: [a detour to a gateway that has just died](bugs/fresh-seeds-are-late.md#resends-to-failed-gateways). |

## A later sweep

| seeds | cause | change |
|---|---|---|
| 780022986 (P1) | The cluster time jumped by a day between the challenges and the acceptances of two processes. Each acceptance raised an epoch and then fixed it, after the gateway had recorded the former value. The successor's first flows were sealed with that value, so the old process's denial reset them. | A gateway challenges a new process again if its nonce predates a jump. The epoch that it records is then the final one, apart from steps below 1 s. |
| 780006137, 4780006137 | A restarted gateway accepted a successor 12 ms after its start, before any survivor's heartbeat. A real one waits up to 2 s for an endpoint with a copy of the configuration, but the seeds had set that wait to zero. | A gateway skips the wait only if no endpoint has a copy. Skipping it only at time zero failed seeds 4000890200205 and 2000890301988, whose endpoints had flows before any copy existed. |
| 770011498, 770011787, 880005943, 20247, 23603 | The stated assumption does not hold, as above, yet the checker demanded a reset within 2 s. | It demands the documented `user_timeout` if no running process had registered or been registered, the successor has then fixed a lower epoch, and every gateway that had answered it was behind the predecessor's epoch. At first any running gateway that was behind sufficed, which also excused a successor that a correct one had answered. |
| 4000890201472 (P5) | A gateway with an unset clock waited 3 s for a survivor, although two answered. They had been accepted for less than a lease before a longer outage, and had no flows. | A copy of the configuration also marks a survivor. |
| 4000890205412 (P6) | A gateway heard only a superseded process, which then crashed. The checker counted its lease from the start of its successor. | It counts that lease from the crash. The bound after a registered successor is unchanged. |
| 5200376 (P1), 5216153 | An old process that no gateway had answered was first heard after a jump, followed it, and fenced its running successor. | A gateway compares the two uptimes. A process that is certainly the older gets the time that the other's epoch implies. |

The first idea for the first row was that an acceptance raises no epoch. But a gateway with an unset clock answers nothing while it waits for a survivor, so its acceptance is the first answer with the right time.

These still failed. The [next section](#the-last-two-cases) has the first and the third:

| seeds | cause |
|---|---|
| 620033508 | The first survivor that a restarted gateway hears has missed the jump, and ends the wait. |
| 4000890200205, 2000890301988 | Only with the real wait, which the other seeds skip while no endpoint has a copy. The gateways end before they have offered one, and their successor defers a backend without flows for 2 s, although that backend must deny a lost flow. Real clusters can reach this state, since endpoints register before the first copy exists, and those of 0.3.1 have none. |
| 891010712 | The two processes start 22 ms apart. The bound on the holder's uptime comes from its nonce, so it is up to a period too high. Seed 4000891212001 has the same symptom, and was not traced. |
| 4000891201470, 4000891210406, 4000891214494 | An eviction covers epochs up to 100 ms above the evicted one, but not beyond the order. The replacement starts at the order with a clock that is behind, and rounding and the path's delay put its epoch just before it. Three more of these 15,000 seeds with zones have such a schedule. It is [fixed](bugs/eviction-fences-a-replacement.md). |
| 4000891202555 | A gateway with an unset clock replaces an evicted one, is paused for 1.7 s, and then counts as evicted. Probably it computes its start from a cluster time that has waited in its socket. |

## The last two cases

Each of the two known issues had a part that the gateway could have known, and a part that it cannot.

| part | result |
|---|---|
| A restarted gateway fetches the configuration from a peer, which ends its wait for a survivor. But peers passed the cluster time only with an eviction. | Fixed: every `Evictions` header, which goes with each status, passes it. |
| The bound on the holder's start came from its latest nonce, which is up to a period old. | Fixed: it is the best bound of all its heartbeats, and the first one follows a challenge by a round trip. Starts that are 20 ms apart are now ordered on a LAN. |
| The only process with the time is heard after the acceptance (seed 620033508). | A limit. Up to the acceptance, the gateway's inputs equal those of a cluster in which that process is dead, and there it must accept. A longer wait only moves the boundary. |
| Two starts are within a round trip (seed 891010712: 22 ms and 24 ms; seed 770002528: 101 ms, a clock 5 s behind, and answers that take 0.2 to 1 s). | A limit. An uptime is read somewhere between a nonce's issue and its return, so both orders fit the same datagrams. Later changes of timing made the second seed pass, so a scripted test has its schedule. |
| The older process is first accepted after a jump, by a gateway without a lease of the younger. | A limit. That gateway sees the same if the jump preceded this start and it had only learnt of it late. The process then needs the jumped time to outrank a predecessor. |

I looked for a repair after both epochs are fixed: a gateway that hears both could compare their uptimes. But a suspended VM's clock stands still, so it looks younger than its successor and has the lower epoch. That is exactly what the younger process shows in the last row.
One of the two must lose, and the suspension needs no wrong clock, so the epoch decides.

Seed 4000891212001 is of the last kind, with half of all datagrams lost: the older process gets none of its acceptances before the jump.

## An old process that returns

It keeps its lower epoch, and registers once its successor has been silent for a lease and four challenges. The directory had one entry for each identifier, so that erased the successor, with two effects on real processes:

- The successor was no silent candidate any more, and the old process's denials reset all 48 of its plain flows within a pause of 10 s. An entry now keeps the silent incarnations that would fence it.
  They are members of the census like any silent backend, so the digests also keep a restarted gateway from resetting.
- The flows of a successor that had said goodbye waited for `user_timeout`, since a denial only compared epochs. It now also resets the flows of an incarnation that has ended.
  For that to be safe, an incarnation stops being a former one when it registers again.

The flows of a successor that was killed still time out, where 0.3.1 reset them in 0.1 s. That version also lost every flow of a successor that was paused for 25 s, and the gateways have the same inputs in both cases.
A new epoch for a TUN agent that restarts from its state file was considered. A failed host that reboots would then fence the standby that serves in its place.

## Mixed versions

A gateway of 0.3.1 registers a successor only with a higher counter, so an endpoint obeys its *raise counter* unless the order is unknown. That is the only change of a fixed epoch.
An endpoint of 0.3.1 cannot read the cluster time, so a gateway tells it its start with *raise counter*, before it registers. A gateway of 0.3.1 does not see `takeover_count`: until it is upgraded, it prefers a stale original to the restored copy that has replaced it.

On real processes, two gateways and a TUN agent were each killed and restarted as the other version, in ten steps through every mixture and back, beside proxies of both versions. All 330 flows survived.
In a mixed cluster, a proxy of each version replaced one of the other, whose flows were reset within 2 s.
