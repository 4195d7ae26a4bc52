# The simulator

## Problem

The promises must hold in every execution, and real processes give a few executions a minute that cannot be replayed. The gateway, the agent
and TCP are sans-I/O, so they can run on a virtual clock. The goal was a million seeds in about ten minutes, which is 10 ms a seed on 16 cores.

## Decisions

**One event loop, two drivers.** `Cluster` has the clock, the inboxes, kills and pauses. The seeded driver puts the lab's hosts on it, and the
scripted one a plain `Stack`. A process gets its whole inbox in one turn, after a batch delay that the seed picks, so bundling is exercised.

**The lab's workload and checker, unchanged in kind.** A seed produces a `Scenario`, plus what scenario files cannot say: per-link disturbances,
clock shifts, key rotations. The price is that the simulator's network must report its own drops to the checker. The gain is that the checker's
bugs surface here too: see below.

**A subset of faults for each seed, close together.** Each kind of fault is on with a probability of 5% to 85%, and 40% of events are placed 10 µs to 300 ms from an
earlier one, on a logarithmic scale. Several findings needed two events a few milliseconds apart.

**Short runs.** Faults last 2 to 8 s, `user_timeout` is 8 to 24 s, and the end phases stop as soon as their condition holds. Processes start cold at time 0,
with no warm-up. TCP's timers are not scaled. A seed averages 1,240 datagrams and 3.1 ms.

**Days of silence.** Simulating them costs a heartbeat a second for each pair, which is seconds for one seed. A heartbeat period of hours would be a real
execution, but the agent caps the period at 60 s. So the clock skips, which is the legitimate execution in which every machine is suspended at once. The skip is
*not* logged as a pause, because the checker would then excuse everything; it waits until every flow is quiet instead. It does not cover state that
grows with each heartbeat, which is the soak test's job.

**No SWIM.** No promise depends on the membership, so an oracle tells each gateway the members up to 5 s late, and sometimes wrongly.

**Partitions that last.** At first every fault healed before the sweep, and 100,000 seeds had no P1 violation left. Letting one gateway stay cut off
through the sweep gave 4 failures in the next 20,000, and five bugs in the end. Healing hides every search that does not converge.

## What it found

| sweep | failing seeds | causes |
|---|---|---|
| first, 3,000 | 9 | [cycling retries](bugs/conflict-retries-cycle.md), [slow failover](bugs/slow-failover.md) |
| 10,000 | 9 | [a handshake that outlived its key](bugs/handshake-outlives-its-key.md), [an orphan](bugs/orphan-waits-for-ever.md), [starvation](bugs/recovery-never-gives-up.md) |
| 30,000 and 50,000 | 8 and 5 | more slow failovers |
| 20,000 and 100,000, with lasting partitions | 4 and 6 | [an endless recovery](bugs/recovery-never-gives-up.md), two ends alternating in step, [lost resets](bugs/reset-lost-at-a-lapsed-lease.md) |
| 300,000 and 300,000 | at least 20, and 5 | the second path of the lost resets, a slow relay, and a dead predecessor that silenced its successor's denials for two periods |
| the first million | 2 | [false resets under a retired key](bugs/stale-answer-under-a-retired-key.md) |
| the second million, at `041a1ca` | 0 | 1.2 billion datagrams, 8.8 million flows, 31 million recoveries, 116,000 retired keys; the rarest outcome row 16,000 times |
| three more, after the steering rewrite and each fix | 1, 2, 1 | [late recoveries on slow paths](bugs/lost-sack-after-failover.md) |
| a million at `ff2b46f` | 0 | |
| 700,000 during the work on congestion | 2, beside late recoveries | [a cache entry that looked new](bugs/cache-entry-from-the-future.md) |
| a million at `8a788f8`, and again at `8814018` | 1, then 0 | a wrong verdict |
| the same million in the other cluster size | 8 | a wrong verdict, and seven late recoveries or resets: see below |

The first million ran with overflow checks and debug assertions (617 s on 10 cores), and the second as a plain release build (349 s):
`pumice sim --count 1000000 --threads 10 --marks`. Both are seeds 0 to 999,999, so the second shows that the fixes hold, not that new seeds would find nothing.

The first million is the argument for long runs: its bugs break P1, and need a gateway that is paused across a whole key rotation.

## Scale

At 400 gateways and 30,000 endpoints (one run) a gateway's steady control traffic is 14% above that at 40 and 3,000, because the period grows
to 9.3 s. The figures are [below](#the-directory-at-scale). The smaller run first exposed [two quadratic costs](bugs/quadratic-cold-start.md). The price of the constant
load is the lease, which grows to 28 s.

## False alarms

About half of the later failures were wrong verdicts. Each change below makes a check accept more, so each is listed for review.

| where | the wrong verdict | change |
|---|---|---|
| workload | An acknowledged FIN stayed "unanswered", so P5 expected a reset. | TCP reports the acknowledgement. |
| workload | P4 was timed from a gateway that failed during the recovery, when the answer came without a further transmission. | That gateway is no survivor. |
| checker | P6 was timed from a successor, or a goodbye, of a process that died before it registered. | It has only the lease as its bound. |
| checker | P5 gave 2 s for a server's restart, though the flow ended at its previous address. | No short bound if the life is uncertain. |
| checker | P5 estimated the next packet as if earlier ones had not been dropped. | Drops since the first unanswered packet count. |
| workload | P5 was timed from a packet to a drained gateway that had exited, when the next one went to its new process (seed 450538). | That gateway had left. |
| simulator | A run ended between two polls of a successor's registration, so it counted as registered (seed 388726). | A pending registration ends at the next poll. |
| simulator | A late segment established an acceptor after every flow had been closed, and it counted as a leak (seed 1000417385). | The healed phase closes such flows too. |
| generator | An open-loop load exceeded what a 2 kB window carries. | The load is cut to the window. |
| simulator | P4 failed with a recovery table of one entry a worker, through several ECMP outages in a row, and while a host's probes were cut off. | These are logged as injected losses, which waive only the 2 s bounds. A fourth case, [late duplicates](bugs/late-duplicate-revives-a-gateway.md), was a bug of the agent and is no longer waived. |

## Narrowing the exemptions

The lab exempts a flow from the 2 s bounds only if one of its own packets was dropped, or its holder was unreachable. The simulator had four wider rules. I switched each off
and counted the seeds that then failed, before the steering was rewritten for [the collapse](bugs/congestion-collapse.md).

| rule | seeds that needed it | decision |
|---|---|---|
| several router outages in 2 s exempt every flow | 0 of 150,000, then 1 of 350,000 | Removed, and then put back narrower: the routers' actual time on failed gateways must exceed 1 s of 2 s. In seed 224638 a gateway was isolated twice in a row, so the return path was gone for 1.8 s. The lab has no such rule. |
| an overflow of a shrunken recovery table exempts every flow | 7 of 150,000 | Narrowed to the flows in the datagram that overflowed. The lab counts drops at a survivor, but it cannot shrink the table either: in these seeds a worker has one to three entries, which one unreachable holder fills. |
| any lost control datagram of a host exempts what it then sends to a dead gateway | 2 of 150,000 | Narrowed to a lost probe of a live gateway. The lab has no such rule, but no endpoint can find a survivor whose answers are lost. |
| any lost control datagram of a gateway exempts every flow that it redirects | 6 of 20,000 | Narrowed to losses between that gateway and an end of the flow, which is the lab's unreachable holder. |

A fifth was not written down: a datagram that the network lost on its way to a *failed* gateway exempted its flows, which the lab forbids. Removing it failed no seed in 150,000.

## Cookies, closed windows, two processes and congestion

A draw for a new variant would change the script of every regression seed, so each variant takes remainders that no regression seed had.

| variant | share of seeds | found |
|---|---|---|
| backends require cookies from the first or second handshake on | 7% | a receiver that stayed silent while its only gateway was starting (seed 120026) |
| applications stop reading, with 2 kB buffers | 8% | two wrong verdicts (316, 66216): the workload counted an answered window probe as unanswered |
| the old process of a `move` keeps running, half of the time after a pause | 7% | [an older process that displaced its successor](bugs/older-process-displaces-its-successor.md) |
| 17 backends whose heartbeats are up to 2 s late, so that gateways report congestion | 3% | 2 of 4,839 missed P4 by under 0.7 s, through the back-off. That is its purpose, so it is now an exemption. None broke another promise. |

Unrestricted, the last variant failed 32 of 1,034 seeds. Most had two starts within milliseconds, or within a lease and across a clock step, where either process may win. Without those, 9 of 4,138 failed.
Of the six that I read, one was the bug, one a flow that the harness left open, and in four a gateway heard the old process first. A simulated gateway now enforces that assumption, and only that: it ignores the old process
unless the new one is in lease. My first filter estimated the lease from the network, and was wrong by the age of a nonce (seed 126).

The module `superseded_process` scripts what that filter hides: each of two gateways hears one process. Both processes serve their own flows, and with a small pool they give out the same public tuples, since each arbitrates only
its own. That is P3's assumption of one acceptor for an address, which the guarantees had not connected with this case. Session ids keep the flows apart. A successor's flow that reaches the wrong gateway is reset within 2 s. Within 5 s of the partition's end
the old process is fenced, and nothing leaks.

## The exemption for congestion

A second reader found that any CONGESTED datagram excused every flow of its host from the 2 s bounds for 60 s, so a gateway that set the flag for no reason would have hidden its own damage.
A report now counts only within a *lag* of an injected loss or delay of that gateway's control traffic, and for a *memory* after it. The overload step is no cause, because it never sets the flag.

Without any exemption, 7 of the 32,258 seeds with congestion below 1,000,000 fail: 208854, 222246, 354492, 566997, 572112, 655533 and 734459. Their recoveries take up to 5.1 s. This many of them still fail with:

| lag | memory 0 | 1 s | 2 s | 3 s | 5 s | 60 s |
|---|---|---|---|---|---|---|
| 0 | 7 | 5 | 3 | 2 | 1 | 1 |
| 0.5 s | 7 | 5 | 3 | 2 | 1 | 1 |
| 1 s, 2 s or 3 s | 5 | 4 | 2 | 1 | **0** | 0 |

I chose 1 s and 5 s, and none of the 96,774 such seeds below 3,000,000 fails. In seeds 0 to 199,999, with 1,760,909 established flows:

| rule | seeds with an exempt flow | flows exempt at some time | for how long after a report |
|---|---|---|---|
| any report | 6,045 | 54,012 | 60 s after the first |
| a report with an injected cause | 5,931 | 44,242 | 5 s |

The counts fall little, because nearly every report does have a cause and a seed's faults last only 2 to 8 s. My first guess was that a flow must have been waiting when the report came (memory 0). That passed
200,000 seeds, which shows how few of them need the exemption at all. It is wrong because a host remembers the report until a timely answer: a host that is idle meanwhile starts its next recovery backed off. For that reason
the promise keeps its limit of a minute, and the 5 s are only what the seeds need. A seed that fails just beyond them may be within the promise.

## Wrong guesses

- The first sweep had no limit on datagrams, and hung for 100 s on the retry storm. The limit is now a check.
- Registration was first timed by the endpoint's count of gateways, which still counted a dead one. It is now read from the wire.
- A seed that passes after a fix proves little, because the fix changes its timing. Seed 814926 passed after the wrong fix.

## From 84 in a million to 11

| sweep | failing seeds | of them P1 |
|---|---|---|
| a million from 20,000,000 at `df85a09` | 66 | 9 |
| a million from 30,000,000 at `b9ad577` | 84 | 4, all [clones](bugs/clone-registers-before-the-original.md) |
| two million from 40,000,000, with `a6b1803` and `2650894` | 61 | 2: [a successor listed as former](bugs/older-process-displaces-its-successor.md) |
| a million from 42,000,000, with `15c7da1`, `90061b1` and `4f2423b` | 11 | 0 |

The 61 were classified by printing, for each seed, only its late session's datagrams during the wait. The fixes were not swept one by one.

| kind | seeds | fix |
|---|---|---|
| A host with a dozen flows spent its eight resend tokens on a dead or starting gateway. Flows then sent nothing for 1.3 to 2 s beside a working one. | about 45, judged by that gap | A host with at most 64 flows needs no token (`15c7da1`). |
| A new gateway delivered a backend's segments, but its acceptances were lost, so the backend answered through the dead one. | 2 | A delivery lists the gateway (`4f2423b`). |
| A wrong verdict. A device was cut off from every gateway. The exemption for lost probes counted only segments that *arrived* at a dead gateway, and the partition dropped these first. | 3 | It counts those that were sent, as documented. It excused 100 waits in a million seeds, against 21 in 200,000 before. |

## The last eleven

Those 11 seeds, and those of the next sweeps, had these causes. The fixes have tests in `prompt_recovery.rs`. They were not swept one by one.

| seeds | cause | fix |
|---|---|---|
| 42733099, 42016794, 42494983 | A successor had a lower counter than the record. The gateway told it to raise that, but answered `Unreachable`, and the sender backed off. | The gateway holds the segment for up to 600 ms, and asks the holder again after the raise. |
| 42793175, 42106827 | The only survivor answered `Unreachable`, which may be a duplicate and so proves nothing. The device then tried dead gateways three or four times. | It probes that gateway. The reply is evidence, so resends return there. |
| 42870000 | The only gateway was starting, and waited 2 s for a peer. Flows waited for a *ready* one, although it could serve them. | Without a ready gateway, a flow uses a starting one. |
| 42972611, 50006175 | Routers sent the flow to a gateway whose queries were lost. It relayed after the horizon, which was 2 s. | An uncongested gateway relays after 1 s of silence at most. |
| 52261563, 53088443, 4002271729 | The only gateway restarted and was ready at once. The holder registered a second later, and by then the sender had backed off. | Its `Unreachable` says NOT_READY during the first lease, which restarts the backoff. |
| 52221798 (P1) | [`key retire` counted a crashed backend in place of a paused client.](key-rotation.md#a-dead-backend) | It checks again after a lease. Its test uses real processes. |
| 53441343 (P1), 53073442 | [Delayed datagrams kept a lease alive](bugs/duplicates-renew-a-lease.md#delayed-originals-did-the-same) for a whole `user_timeout`. | Traffic extends a lease to half of it at most. |
| 60236510 (P1) | Every heartbeat was up to 1.6 s late. Four challenges to a cloned backend's original had no answer within 160 ms, so a gateway accepted the clone, which denied a session. | The first challenge waits for four of the clone's own round trips, within the lease. Always waiting for the lease would stall a restored VM for up to 45 s. An original that is far slower than its clone can still lose. Its test is in `stale_endpoints.rs`. |
| 4001119393 (P1) | [A device's segments overtook each of its proofs.](nat.md#segments-that-overtake-their-proof) | A proof is repeated only after a timeout. |

Eight were wrong verdicts, and their [corrections were reviewed](test-review.md).

| seeds | verdict |
|---|---|
| 42693612 | P4 judged a wait that began after the peer had died, because a late duplicate of its last answer ended it. |
| 42574569 | The opener could not tell its backend from the one that replaced it. The checker took the later one, whose successor could have denied the flow. |
| 52299713 | The rule for long blackholes was evaluated only when routers detect a failure, which here came just after the deadline. |
| 55036147, 55064416 | Every gateway drained, and the emulated routers kept their last route after its gateway had exited. That rule counted only killed, paused and isolated gateways. |
| 42043757, 4001151378, 4001010049 | The only gateway was new, and heartbeats to it were delayed by up to 1.7 s, so the sender could not register. P4 assumes that they arrive. The rule for lost probes now covers a first heartbeat. |

| sweep | failing seeds | of them P1 |
|---|---|---|
| 300,000 from 50,000,000, and 200,000 with NATs from 4,001,000,000, at `165dea2` | 1 and 4 | 1 |
| 300,000 from 52,000,000, and 300,000 from 4,002,000,000, at `ab1f0b9` | 4 and 1 | 1 |
| 600,000 from 53,000,000 at `06dfcb8` | 4 | 1 |
| 400,000 from 55,000,000, and 130,000 from 4,003,000,000, at `94cd035` | 4 and 1 | 0 |
| 300,000 from 4,004,000,000 at `35efa65` | 2 | 0 |
| a million from 60,000,000, and 100,000 from 4,006,000,000, at `1750912` | 3 and 1 | 1 |

Each sweep found mostly new kinds: what remains is a long tail of triple faults.

## Late resets

The fixes have tests in `prompt_reset.rs`, each of which fails without its fix.

| seeds | cause | fix | rejected |
|---|---|---|---|
| 42405515, 4004046874 | Copies of a dead peer's `KeyReport` arrived up to 9 s late, and each counted for a lease. That peer still sealed with a key that had since been retired, so a backup under it was *not known yet*. | A report names its process, and counts only if it is that process's latest, for a lease from its first arrival. | Dating a report by its uptime: clock drift or a suspended VM would make a live peer's reports look old for ever. Ignoring non-members: a starting gateway needs its witnesses before it has members. |
| 52146245 | Behind routers, a gateway was cut off from the holder, whose window stayed full. A session that the holder had once denied is never queued, so its segments were dropped until the lease ended. | While a silent holder's window is full, such a recovery fails at once, and so is relayed. A flood of ended sessions gains nothing: the same happens once the lease ends. | Queueing it, which waits for a second silence of up to 1 s. |
| 53391663, 4004099659 | The holder's flow had been reset for its damaged backup. It still answered *damaged*, or confirmed a migration, so the gateway repaired it and forwarded the segment. A cache of one entry lost the session before the denial returned. | Every answer about an aborted flow's backup is followed by `Deny`. Before, only an intact backup was. | Answering *unknown* alone: a holder that still repeats its RST needs the `Reset` that *damaged* draws. |

I had taken the last kind for a fault of the cache. An eviction can still cost a denial, if the holder loses the flow within that one round trip. The sender's next resend then draws the reset.

Four verdicts are wrong under the documented assumptions. Three of the checks have since been [corrected](#corrected-checks), and [the fourth](#paused-and-foreign-gateways) later.

| seed | evidence |
|---|---|
| 4001082828 | The backend died at 3.5 s. At 13.18 s the device received a replayed ACK that opened the window, and so answered its probes. No TCP can tell that from a live peer, so it sent data and timed out at 24.9 s, one `user_timeout` later. The workload counts an ACK with a closed window as an answer, and not one that opens it. |
| 4006065064 | A client aborted its flows at 3.11 s, as its only gateway was isolated. Heartbeats to the two new gateways were delayed by up to 2 s: they first accepted the client at 5.34 s and the backend at 5.56 s, and the deadline was 5.11 s. The rule for a delayed first heartbeat counts only sends that reach the simulated network, and a host drops those to an isolated gateway itself. |
| 71177011 | Both gateways were paused from 1.36 s to 5.6 s, and the resets came 14 ms after that. The check took a third one for a survivor, which had another cluster's key file. |
| 4011467102 (P6) | Gateways sent the session's last segment to the client's address at 2.16 s, before its departure at 2.43 s, and every copy arrived by 3.2 s. The next process at that address was paused, and read them at 5.4 s. The check takes that for their arrival, and its bound was 4.49 s. |

400,000 seeds from 4,007,000,000 at `7eb20fd` had one late recovery (4007114446, by 0.1 s) and two P1 failures, both [a lost proof that was never repeated](nat.md#segments-that-overtake-their-proof).
With these fixes, one of 300,000 seeds from 4,010,000,000 failed, and not by a reset. In 4010135439 a server could reach only one of two gateways. It diverted every second SYN-ACK to the gateway that had *not* delivered the SYN, and the client alternated
in step, so all went to the wrong one and `connect` timed out. The diverted ones now visit every gateway, which no order of SYNs can defeat. Another period would only move the resonance to another number of gateways.

| sweep | failing seeds |
|---|---|
| 500,000 from 70,000,000, with the fixes of `61b7db1` | 70121027 and 70207842 miss P4 by under 0.1 s, as they did before. |
| 500,000 from 4,011,000,000, with that of `f1def95` too | The P6 verdict above, and 4011208887: a late copy of a dead peer's `SecretMismatch` arrived after the reload of the right key file, and kept a gateway without endpoints unready for good. The check's token now depends on the secret. |
| 500,000 from 71,000,000, at the same commit | Three miss P4 by under 0.25 s: 71161158, 71300207 and 71489139. The verdict of 71177011 is above. |
| 300,000 from 72,000,000, and 300,000 from 4,012,000,000, at `7ebb14a` | 4012220327 (P1). A backend was replaced and the NAT forgot its mappings. Each dead flow was challenged, although no proof could count, and held a worker's only recovery for 1.5 s. A live flow starved for its `user_timeout`. Such a flow now goes straight to the successor's denial (`95e6754`). |
| 200,000 from 4,013,000,000, with that fix | 4013144603: see below. |

## Late recoveries

600,000 seeds from 80,000,000 at `7eb20fd` had six failures: four late recoveries, a late reset and an unanswered `connect`. With the open seeds, the late recoveries were of four kinds.
The fixes have tests in `prompt_recovery.rs`, each of which fails without its fix.

| seeds | cause | fix | rejected |
|---|---|---|---|
| 55162571, 55040575, 80052863, 80485959 | A device knew only dead gateways. It received segments through an unlisted one, and sent its ACKs to the dead ones. Its peer needed a further resend after the device had a new list. | An outside endpoint also acknowledges a duplicate through the unlisted gateway that delivered it. That ACK has no data, and its receiver already knows the session. | Doing so for new content too, which needs a reply address for each flow until TCP answers. |
| 60413817 | SYNs whose answers were lost held every slot of a shrunken window for 2 s. In the scripted case a recovery took 2.03 s. | The two queries that a holder may always have unanswered no longer count its SYNs. | A shorter hold for SYNs, which would send more of them to a slow backend. |
| 60593506, 80322567 | A backed-off resend carried its backup, so the gateway sent no query. A cache of one entry had lost the session when the holder's denial returned, and the next resend came over 1 s later. | After 1 s of waiting, a flow attaches no backup. A query's denial needs no cache entry. | Ignoring attachments at a full cache, where they gain most. |
| 80091297 | After an outage, a flow heard an ACK that acknowledged nothing, and kept its interval of 1.3 s. Its next resend went to a dead gateway. | A segment of the peer after 1 s of silence brings the next resend to within 250 ms. | |

The fixes were swept and modelled together, in one run of each model. They change the 72 [simulated storms](earlier-measurements.md#simulated-storms) no more than unrelated edits do. In the lasting overloads, two tails are shorter and completed connections differ by under 0.4%.

| | before | after |
|---|---|---|
| mean of the storms' p99 and longest stalls, in floors | 1.40 and 1.88 | 1.40 and 1.87 |
| mean packets a flow | 9.15 | 9.13 |
| storms above a stall target | 10 | 11: one p99 rose from 1.86 to 2.02 |
| longest stall with overloaded backends, and links | 13.2 and 6.7 s | 5.4 and 3.7 s |

Two wrong guesses:

- **Every duplicate has an ACK to repeat.** A first SYN-ACK looks old for half of all sequence numbers, since the opener has acknowledged nothing yet. The first version answered it with an ACK of 0, which drew an RST in six seeds of a sweep that was stopped early.
  The 2,000 quick seeds and every scripted test had passed. SYN-ACKs are now excluded, and three of those seeds are regression seeds.
- **Every uncongested gateway should give up on a silent holder after 1 s,** and not only one that can relay. A sender ignores an `Unreachable` that follows `Queued` within a horizon, so a busy host then left a gateway that was cut off from the holder after 2.5 to 2.7 s in place of 2.1 s. Not committed.

At `348ccbb`, one of 600,000 seeds from 82,000,000 failed, and three of 300,000 with NATs from 4,080,000,000. All four fail at `7eb20fd` too. In 4080125175 and 4080091297 a gateway challenged a moved device for a record of a replaced holder,
and dropped the proof, so the reset came up to 0.35 s late. It now asks the holder.

In several of these seeds a flow found its survivor through a new list and not by a search, and so kept its backoff. I tried restarting the backoff whenever a flow is expedited. The restart is allowed once in a wait, and in a scripted
outage of 20 s the change gained nothing, probably because an earlier change of the list had used it. Allowing more restarts needs the storm models, and was not tried.

These seeds were judged to be outside the documented assumptions. That [held for the first three](#corrected-checks), whose checks have since been corrected.

| seed | evidence |
|---|---|
| 4003053431 | The only gateway was cut off from the holder in both directions from 1.76 s, so it heard no heartbeat and its queries were lost. A second one was ready at 3.78 s, and the relay followed at 3.90 s. The rule for an unheard holder needs a redirect within the wait's 2 s, which ended at 3.86 s. The session's own lost query precedes the wait, because its first segment reached the gateway during a pause. |
| 4080276055 | The recovery table had three entries, so only one could wait for its sender. A second device's challenge evicted the first one's held segment, and that flow had backed off. P4 assumes free space in the table, but the rule for a shrunken table covers only the datagram that overflows it. |
| 82561266 | An ACK of new data was delayed by 2.9 s, and arrived after its backend had died. The device timed out exactly one `user_timeout` after it, as in [4001082828](#late-resets). |
| 81276047 | Two processes of one identity started 0.28 s apart, and half of all heartbeats were lost. One gateway served the old process until 1.85 s without hearing the new one, and told it to raise its counter. Another had dated the new one only to within 0.6 s, so the counters decided, and the old one won. Of two that start within a lease, either may win. The generator allows such starts, because without a clock step it takes the counters to be in order. |

## Corrected checks

Each verdict was traced again and compared with the guarantees. No bound, assumption or draw of the generator changed.

| seeds | what the check missed | correction | control test |
|---|---|---|---|
| 4001082828, 82561266 | A dead peer's late segment opened the window, or had a new ACK with data that TCP discarded as old. Both restart `user_timeout`. | The simulator records both from the received headers. They move only the receiver's `user_timeout` deadline. | `late_answer_restarts_only_the_user_timeout_of_its_receiver`, `only_a_new_acknowledgment_or_an_opened_window_is_an_answer` |
| 4011467102 | The pause of a superseded process is in no schedule. | P6 uses the true arrival of the session's last queued packet. | none |
| 4006065064 | A host drops what it sends to an isolated gateway before the simulated network sees it. | The lost-probe rule gets those sends too. | none |
| 4003053431 | The lost query preceded the checked wait, and the redirection followed it. | Heartbeats and probes that were lost between the two count. | removed since, with that waiver |
| 4080276055 | The evicted flow is not in the datagram that overflows the table. | Sessions that leave a shrunken table during that datagram count. | none |

No correction exempts a further wait in 200,000 seeds: none fails before or after, and the totals are equal. Some waits that were already exempt are now attributed to another rule, because the earliest loss names the waiver.

| waits above 2 s, before and after, at `c9110da` | 100,000 seeds from 100,000,000 | 100,000 from 4,100,000,000 |
|---|---|---|
| all | 9,862 and 9,862 | 17,310 and 17,310 |
| `lost_packet` | 8,549 and 8,532 | 15,641 and 15,616 |
| `unheard_holder` | 267 and 283 | 383 and 405 |
| `lost_probe` | 5 and 6 | 22 and 25 |
| `full_recovery_table` | 54 and 54 | 169 and 169 |

At `c9110da`, changed timing lets 4001082828 and 4080276055 pass without a correction. The first still fails in its other size, 5001082828. The second fails at `951cff8`, and passes there with its correction.

Two seeds are not faults of the check, and stay open.

- **81276047.** The earlier reading, that the old process won, was wrong: the identity changes hands twice. The old process raises its counter at 1.75 s, and the three gateways accept it between 1.88 and 3.21 s, although each had accepted the new one. The new one is then told to raise its own counter, all accept it again at 5.18 s,
  and the old one ends fenced. So the flows that were reset are the final winner's, and a check that accepted either winner would still fail. An untried fix is to remember a predecessor's counter from when it was replaced. Alone, that makes the order depend on what a gateway heard first, so that each process could be fenced by some gateway.
  It needs a challenge that first narrows the registered process's start time.
- **70207842,** traced at `951cff8`. The only gateway resumes at 7.99 s and challenges the holder's queued heartbeats. The holder takes the 0.58 s that the last one was queued for its round trip, and so answers only at 8.50 s. Meanwhile the device gets `Unreachable` twice and backs off until 9.96 s.
  The holder's next heartbeat, which would have given a short sample, was lost on its way to the paused gateway. At `c9110da` the seed passes, but the rule for the heartbeat interval is the same.

## A raised counter displaced a successor

Seeds 81276047 and 4022908821 reset a successor's flows (P1), and in the second the older process won for good. A gateway that heard only the older process had raised its counter. Another gateway knew the successor's start only from late heartbeats, so the counters decided.
Now both processes are challenged first, which narrows their start times. The counters decide only if the registered one is silent, or after a lease. Without that limit, two that really started together would each keep the gateways that heard it first.
An ordinary restart has no overlap, and waits for nothing.

## A dead endpoint was counted for an unknown one

In seed 4030761985, `key retire --endpoint-count 2` removed a key that a backend's flows needed (P1). The only gateway had started after that backend's datagrams became 1.6 s late, and had never registered it.
A client had died 0.13 s before the count and was still in lease, so two endpoints had reported. The command waited out such a lease only if a report showed a silent endpoint, and no report shows an unknown one.
It now waits for every count, which makes it take at least 4.5 s. Waiting only while every gateway is cold was rejected: an old gateway does not know an endpoint that has never reached it either.

## Two openers of one flow

Seed 4030408294 (P2) was a fault of the workload. A client was replaced in the microsecond in which a flow was due, and both processes opened that flow. The first died without a session, and the checker rightly found two openers.
Nothing was misdelivered. A process now opens only the flows that are due before its successor starts. The checker is unchanged.

## An unanswered migration

In seed 4030712521 a device moved just after its holder had lost the flow. The gateway still had the session, and sent the holder a `Repair`, which it ignored. The device had backed off during an outage, so the reset waited 2 s for its next segment (P5).
A holder now denies a `Repair` of an unknown session, as it does a `Query`.

## A probe confirmed a window update

In seed 130163073 a client's window updates went to a dead gateway. A late copy of the backend's window probe counted as their answer, so the client stopped repeating them, and the backend waited 2.9 s for its next probe (P4).
A peer's probe still answers a keepalive, but no longer confirms an ACK.

## Paused and foreign gateways

Two P5 verdicts contradicted the documented assumptions. No bound, assumption or draw of the generator changed.

| seed | what the check missed | correction | control test |
|---|---|---|---|
| 140853126 | A client aborted at 1.89 s while its only gateway was paused. Heartbeats to a new one were delayed by up to 1.7 s, so it accepted the client at 5.25 s. Until then every RST went to the paused gateway. The lost-probe rule saw such a send only if the network also lost or delayed it. | It gets the sends to a paused gateway, like those to a killed or isolated one. The length of the pause is not considered. | none |
| 71177011 | Both gateways were paused, and a third with another cluster's secret counted as a survivor. | It is no survivor for the 2 s bounds while it has that secret. The check of P1 still counts it, and so excuses nothing more. | `foreign_gateway_waives_the_short_bound_only_without_a_survivor` |

Of 50,000 seeds from 150,000,000, none fails before or after both corrections, and 4,888 waits above 2 s are excused in each run. Nine move from `lost_packet` (4,225 to 4,216) to `no_gateway` (92 to 101), and `lost_probe` stays at 5.
These counts cover P4 only: a waived bound of P5 is not counted.

## Open

These have [since been traced](bugs/rare-schedules-are-late.md). One is outside the assumptions, and the others are fixed.

| seeds | late by | cause |
|---|---|---|
| 70207842 | 0.09 s (P4), at `951cff8` | [A gateway's pause inflates the holder's heartbeat interval](#corrected-checks). |
| 71161158 | 0.02 s (P4) | Every datagram from the holder is up to 1.2 s late, and a query waits 1.9 s for its window. |
| 71489139 | 0.08 s (P4) | A request joins the backoff of a keepalive, whose answers routers had been losing for 0.6 s. |
| 110638603 | 1.1 s (P4) | Behind routers, the gateway cannot reach the holder. Each direction waits at it, for 2 s and 1 s, before it is relayed. |
| 111060094 | 0.8 s (P4) | Every datagram is replayed and half are duplicated, up to 9 s late, while a gateway fails. Not traced further. |
| 4023239405 | 0.01 s (P4) | Not traced. |
| 4013144603 | 0.3 s (P5) | A device aborts as its gateway dies, and its first four RSTs go to three dead gateways. It finds the new one after 2.2 s. It also fails at `7eb20fd`. |
| 130476939 | 1.1 s (P4) | Behind routers, one gateway's datagrams to the holder are lost, and the other gateway is isolated for the first 1.6 s. The request waits in the first one's queue, so no query of its own is lost. The answer then waits 1 s for its relay. |
| 4030900621 | 0.3 s (P5) | A client aborts as the last gateway is replaced, and all five RSTs go to the dead one. Half of all control datagrams are lost and the rest are delayed. The backend's own segment draws the reset at the new gateway after 2.3 s. |
| 131199635 | 0.17 s (P5) | A server backs off while its client is dead. The client restarts at 5.05 s, and three of four gateways die between 4.1 and 5.8 s. Three resends in a row go to dead gateways, although the survivor, which had said `Unreachable`, answers probes at 5.8 and 6.3 s. The fourth draws the reset within 15 ms. The network loses nothing. |
| 4050350879 | 1.35 s (P5) | The same kind. The client restarts at 5.53 s, 1 ms before a gateway says `Unreachable`. The server's next two resends, about 1.5 s apart, go to drained gateways that have exited. The third draws the reset at once. |
| 4043076811 | 1.1 s (P4) | A quarter of all datagrams are lost, and the cache's idle timeout is 0.2 s. Other flows' lost queries and answers fill the holder's window, with retries up to 0.8 s apart. This flow's query is queued for 3 s, so none of its own packets is lost. |
| 4050704163 | 0.6 s (P4) | Like 130476939. Behind routers, four fifths of one gateway's datagrams to the holder are lost, while the other gateway drains and restarts. Two requests wait for over 2 s behind other flows' queries before they are relayed, and their answers for another 0.4 s. |

At `0552c80`, 70207842, 71161158 and 4023239405 pass, although no fix was aimed at them. The others still fail.
At `263c9b3`, none of 500,000 seeds from 4,040,000,000 failed, and two of 500,000 from 130,000,000: 130163073 and 130476939.

| sweep at `0552c80` | failing seeds |
|---|---|
| 1,000,000 from 140,000,000 | 140853126, [a wrong verdict](#paused-and-foreign-gateways) |
| 1,000,000 with NATs from 4,050,000,000 | 4050350879 (P5) and 4050704163 (P4) |
| 100,000 with plain peers from 9,000,000,000,002,000,000 | none |

| later sweep | failing seeds |
|---|---|
| 1,000,000 from 160,000,000 at `4939075` | 160599630 (P4, 0.3 s; a fifth of all datagrams are lost; not traced). 160314951 (P5, 3.5 s; behind routers, a gateway whose datagrams never reach the holder relays the denial only after 5 s). Both also fail at `0bf105d`. |
| 1,000,000 with plain peers from 9,000,000,000,003,000,000 at `4939075` | none |
| 1,000,000 from 170,000,000 at `438abfb` | 170447719 (P4, 1.0 s; not traced) |
| 300,000 from 181,000,000, and as many with NATs from 4,071,000,000, at `c2fbd64` | none |

## The directory at scale


`cargo run --release -p pumice-sim --example scale -- GATEWAYS ENDPOINTS` starts the endpoints over 10 s and measures the directory, without flows.
The network has a 1 ms round trip and no loss. Times are virtual, to the next 50 ms, and leave out CPU time. SWIM's traffic is not included.

| | 40 gateways, 3,000 endpoints | 400 gateways, 30,000 endpoints |
|---|---|---|
| every directory is complete, after the last endpoint starts | 50 ms | 50 ms |
| heartbeat period | 1.5 s | 15 s |
| control datagrams a second for each gateway, in and out, while endpoints start | 4,100 | 16,800 |
| the same in steady state | 4,600 (0.48 MB/s) | 5,000 (0.55 MB/s) |
| a cold gateway is ready, with every endpoint | 50 ms | 350 ms |
| cost of the simulation, on one core | 20 s, 0.4 GB | 37 min, 35 GB |

A lease is three periods, so at 30,000 endpoints P6's bound after a silent crash is 45 s.
