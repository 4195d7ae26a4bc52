# Fewer rules in the agent's failover

## Problem

The agent's failover was to end with fewer rules than at `3f6236b` (0.3.1). [The first count](storm-targets.md#rules) found as many added as deleted, and nobody knew which older rules the newer ones had made redundant.

## Two counts

**Branch conditions** are mechanical: each `if`, `&&`, `||` and each arm of a `match` but one, without tests and comments. The files are `failover/`, `agent/resends.rs` and `agent/steering.rs`, in 0.3.1 also `agent/detour.rs` and `agent/nat/anycast.rs`, and the two functions that have left those files (`record_gateway_heard`, `Flow::handle_redundant_ack`).

| | 0.3.1 | before this change | after |
|---|---|---|---|
| branch conditions | 394 | 374 | 371 |
| the same, with `agent/migration.rs` and `plain/failover_scan.rs` | 432 | 423 | 420 |
| lines without comments | 1,943 | 1,894 | 1,881 |
| the same, with those two files | 2,161 | 2,237 | 2,224 |

A **rule** is a condition that changes when or where the agent sends a segment or a probe, and that can be disabled alone. Only the differences between the versions were listed, by reading their diff, so the granularity is a judgement. It is finer than that of the first count, and leaves out the gateway.

| area | deleted since 0.3.1 | added |
|---|---|---|
| an inside endpoint with `anycast` | a fallback after timeouts; after duplicates; its lower count for plain flows; its two turns in three; its lasting form; the fallback of new flows; only to usable gateways; the check of the source; sending to the device's gateway; resends to both; a `Backup` for each SYN (11) | |
| the resend budget | its capacity; its refill; a token for a first resend; expediting such a deferred flow; a token for a timely answer; skipped backoffs (6) | a late answer starts it; `Queued` does; a slow answer without a timeout does; a pause ends it; that pause grows with the answer's duration; timely answers end it (6) |
| slow paths | a redundant ACK needs SACK (1) | a longer wait after `Queued`; twice `user_timeout`; without SACK, the next resend has the payload; at once after a loss probe; repeated ACKs count as a gap (5) |
| the choice of a gateway | | the host's zone first; for the first move too; a duplicate counts toward a probe; no anycast probe beside a first SYN (4) |
| NATs and plain peers | | the proof in a resend; a flow with lost ACKs answers a challenge; the deadline of first bytes; zero windows are probed after a failover (4) |
| this change | [three](#deleted) | |
| total | 21 | 19 |

So the agent has two rules fewer than 0.3.1, where it had one more. That is a small share of over a hundred.

## Method

One build had a switch for each of 89 rules, read from the environment, and recorded which tests reach each. Each rule was disabled alone:

1. All 89 ran the simulated tests that reach them and take under 1 s.
2. 35 of the survivors ran those of up to 10 s, and the regression seeds.
3. Sets of survivors ran the module `congestion`, or the whole simulated suite.

A passing suite does not show that a rule is redundant: many were added for one seed in 100,000, or for Linux's TCP, which the simulator does not run. So a rule was deleted only if another one also does its job.

## Deleted

Seven rules went at first. **The last four of this table are back:** after two changes of the gateway, the storm that outlasts every lease stalled a flow for 95.5 s without them, against a limit of 90. Which of the four it needs was not traced. The budget's longer pause had been added for that test.

| rule | what does its job |
|---|---|
| A resending flow that follows a duplicate stays there for one more timeout. | Its ACK still follows. A move prefers a gateway that was heard, and a late answer takes the flow to the gateway that delivered it. |
| A flow does not await a search while only unready gateways are left. | The host expedites waiting flows when its best gateway is unready. |
| A repeated reply is cut to a loss probe, except at powers of two. | A reply is repeated only when the flow changes its gateway. No short scripted test reached the rule. |
| The first `Unreachable` after `Queued` moves the flow at once. | Within the horizon such a report is ignored, and beyond it the sweep brings the move forward. |
| No search starts within four times the host's queue delay. | A search needs two timeouts, and each waits for up to twice that delay. |
| The budget outlasts a late answer by an eighth of its duration. | `Queued`, which was added later, applies it for the reported time. |
| A slow answer without a timeout counts as late. | The same: such a flow has usually had `Queued`. |

| check | before | after |
|---|---|---|
| simulated tests that fail, of 812 | | 0 |
| failures in 102,000 fresh seeds: 55,000 ordinary ones of both sizes, 20,000 with NATs, 10,000 with vanished devices, 5,000 with XDP's model, 10,000 plain, 2,000 bursts | 1 | 1 |
| 72 storms of `print_stalls_over_floor`: flows lost | 0 | 0 |
| their p99 stall, as the geometric mean of the ratios and their range | 1 | 0.98 (0.73 to 1.16) |
| their longest stall | 1 | 1.00 (0.41 to 1.32) |
| their packets a flow | 1 | 1.00 (0.93 to 1.09) |

These checks ran without all seven, and only the suite was repeated for the three. The seeds and storms ran with the switches, and the suite with the code deleted. The failing seed is 2000934004609 in both: a reset 1.2 s after P5's deadline, which was not traced.

## Kept, because a test fails

| without | fails in |
|---|---|
| skipping the backoff after a silent gateway; ignoring health in every second late attempt; staying at the only gateway that answered a search; restarting the backoff at a search's result; at a probe's first content; ignoring a dead gateway's duplicates | `wasted_resends` |
| counting TCP's retransmission as a resend; passing its first one behind routers | `anycast_resends` |
| restarting the backoff at a peer's segment; at a starting gateway's `Unreachable`; expediting to an unready gateway; the ACK through an unlisted gateway; a SYN-ACK's turns | `prompt_recovery` |
| copies of lost ACKs; preferring a heard gateway; a second `Deny` of a closed flow; resending through a search's result | `steering` |
| not moving to a suspected gateway; clearing a suspicion at a heartbeat's answer | `anycast_paths` |
| confirming after an unlisted gateway's segment; the cap of the first round-trip sample | `regressions` |
| probing former gateways; an unlisted sender; the sweep's cyclic order | `finding_gateways` |
| following a late answer; suspecting a gateway at a timeout; the queue delay as the least interval; probing after `Unreachable` behind a NAT | `migration` |
| probing a short list twice; expediting a flow whose gateway was not heard | `large_cluster` |
| a later search once a gateway was heard | `superseded_process` and `plain_replays` |
| the end of a slow path at a prompt proof; probes after a late flight; the base timeout as the least interval; the restart at a proven loss; payloads from the fourth slow timeout; the queue delay in the horizon; the idle time as the longest silence | `slow_link` |
| probing unlisted seeds at a timeout; sending through the last gateway heard when none is listed; awaiting an early round of a search | the regression seeds |
| waiting for TCP behind routers while a gateway is heard | seed 2002000000034 misses P4 by 0.3 s |

## Kept, although no test fails alone

| rules | why |
|---|---|
| the wait for the host's queue; the sweep; ignoring a late `Unreachable`; the longer wait after `Queued`; resending there; no search by a new host; the SYN's interval; `Queued` starts the budget; the peer moves first; probing suspects again; a duplicate counts toward a probe; the return route of an anycast peer; unfilled gaps; lowering a slow estimate | They ran only the first stage. Most have a measured gain in [failover](failover.md) or [resend-budget](resend-budget.md). |
| TCP may retransmit after a recent gap; a plain flow waits longer; waiting only for a prompt TCP | The same, and the first two are for Linux's TCP. |
| the longer timeout after a handshake; expediting only after a gateway was heard; a first resend through a heard gateway; a list refresh after a late answer; the second round-trip sample; more time after a migration; a list search when only unready gateways deliver | Each changes the schedule of a seed that pins a known issue or an exact failure, so that its test no longer shows it. None fixes that issue. |
| a probe of the sender of `Unreachable`; a short hold is no storm; repeating a lost reply; a quick fall of the estimate; three rules about gaps and long answers on a slow path; three about `Redirect`; following for good after a silence; following a first duplicate; an ACK leaves a failed gateway; a heartbeat after `Unreachable`; a SYN's slower backoff | No other rule does their job. No test protects them. |
| a deferred flow's answer adds no token | Without it and the two restored rules of the budget, overloaded backends stall a flow for 22 s, against a limit of 20. Any two of the three pass. |

## Wrong guesses

- **What passes alone can go together.** 27 survivors at once passed 20,400 fresh seeds, but failed eight tests. A transfer on a slow link timed out, two sets of seeds missed P4, and vanished peers slowed the repair of losses by 22%. The other four were pinned seeds.
- **The rule for a heard gateway behind routers served only inside endpoints.** It passed the first two stages, and a burst with XDP's model needs it.

## What vanished devices cost a storm

`storm-vanished` had a p99.9 [32% above](storm-targets.md#runs) that of `storm`, against a target of 20%. A temporary test gave the module `congestion` the same shape at a tenth of the size: 120,000 flows, 30 backends, four gateways with 8 µs a datagram, a horizon of 8 s, and pushes to 12,000 vanished flows during the first second. One gateway then dies, and its 30,168 flows send within 200 ms.

| ms after the first push | the vanished flows' segments a second | their queries a second |
|---|---|---|
| 0 to 2,000 | 29,000 | 15,600 |
| 2,000 to 3,000 | 7,500 | 4,400 |
| 3,000 to 3,500 | 560 | 14 |
| 3,500 to 4,000, the storm | 7,900 | 300 |

The guess had been that they load the gateways before the storm. They do not: their early resends are over, and have cached each session at nearly every gateway. Two things fall into the storm itself:

- **The backoff's next resend.** After the resends within P4's bound, a flow waits twice its silence. For most, that ends 3.5 to 5.5 s after the first push.
- **Expedited resends.** When a backend suspects the dead gateway, each flow that waits there resends at once, vanished or not. That doubles their segments in the storm's 500 ms, from 1,876 to 3,967.

| the kill, ms after the first push | 3,000 | 3,250 | 3,500 | 3,750 | 4,000 |
|---|---|---|---|---|---|
| p99.9 without vanished flows, ms | 351 | 354 | 348 | 348 | 347 |
| with them | 388 | 404 | 401 | 400 | 404 |
| with them, if a flow is not expedited whose gateway was still heard 2 s into its wait | 381 | 381 | 383 | 399 | 404 |

So the model stalls 11 to 16% longer, probably because each of those segments is forwarded in a datagram of its own by a gateway that has no time to spare. The further rule gains 0 to 6%, and would delay a live flow whose peer has just returned, so it is not in.

The rest of the lab's 32% is not explained. The model has no skew and no limit on the backends' CPU, and the lab has both. Eight runs of the lab on a machine with a load of 50 to 200 could not compare the two: the generator was 0.9 to 5 s late in seven, with a p99.9 of 1.8 to 18 s, and those are invalid. The worst, at a load of 206, also violated P4 for 56,582 flows. The valid one was of `storm-vanished`, with a p99.9 of 264 ms.
