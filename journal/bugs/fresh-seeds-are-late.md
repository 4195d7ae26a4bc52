# Fresh seeds are late, and one times out

**Found by** a sweep of fresh simulator seeds on the final code: 400,000 from 810000000, 200,000 each from 1820000000 and from 4830000000 (NATs), 197,000 from 9000000000840000000 (plain peers) and 3,000 from 2850000000 (bursts).
17 of that million fail. One breaks flows, and none gives a wrong byte. All 17 fail at `cecdd6e` too. Only 1820017473 fails at `e52f8e1`.
A seed that passes there may only have had other timing. `pumice sim --seed N --trace` replays one.

| seed | violation | cause |
|---|---|---|
| 4830073906 | **P1**: two flows time out at 13.7 s | [Ignored challenges](#ignored-challenges) |
| 810000027 | P4: 2.63 s | [Resends to failed gateways](#resends-to-failed-gateways). Gateways 1 and 2 are paused. The resend at 4.240 s goes to 1, and the next is at 6.049 s. |
| 810264347 | P4: 2.65 s | The same. Gateways 0, 1 and 2 are dead. The resends at 4.251 and 4.848 s go to 1 and 0, and the next is at 6.171 s. |
| 1820084000 | P4: 2.15 s | The same. Gateway 1 is dead. The resend at 4.338 s goes to it, and the next is at 5.173 s. |
| 4830160967 | P4: 2.08 s | The same. Gateways 0 and 2 are dead. The resend at 2.869 s goes to 0, and the next is at 4.295 s. |
| 810354887 | P4: 2.13 s | A request is lost while the only gateway is isolated, during 3 s with delays of up to 4.6 s. Both faults end at 4.822 s. The next request draws one duplicate ACK at 5.2 s, but the gap is resent only at 7.027 s. Those delays have probably inflated the timeout. |
| 1820017473 | P4: 2.10 s | One gateway has exited and another is paused. The third drains from 1 µs after its start, and exchanges no datagram with any backend. The backend tries only the first two, until the pause ends. |
| 810006579, 810046801, 810048649, 810380685, 810393545, 1820019568, 1820153625, 1820184248, 4830117376 | P5: 2.6 to 20.3 s late | [A known issue](wall-clocks-misorder-processes.md#what-remains): the holder restarted with its wall clock set back, and the flow was idle for 3 to 30 days. The sender answers `IdleTimeQuery`, but the allowance for drift exceeds the seconds between its last segment and the restart. |
| 810264687 | P5: 7.1 s late | The other case of that issue: the same restart, and a new gateway has an unset clock. No `IdleTimeQuery` is sent. |

## Ignored challenges

A device is behind a symmetric NAT. From 1.4 s, all its datagrams to its flows' gateway are lost, but it still hears that gateway. Two flows only receive, so the device sends only ACKs.
From 4.8 s it copies them to the other gateway, which sees another port and sends `AddressChallenge`. The device ignores every one, because a flow that awaits no answer ignores a challenge from another gateway than its own.
No ACK reaches the backend, which times out at its `user_timeout` of 10.9 s. A third flow, on which the device sends data, migrates at 3.0 s.

This is a regression. That rule is part of [the fix for slow links](migration-livelock-on-a-slow-link.md), and `e52f8e1` answers the same challenges at 4.8 s.

**Fixed.** The device answers another gateway's challenge once it has counted six duplicates, which is the condition under which it copies its ACKs to that gateway. The slow link's livelock has no duplicates, so its rule stays.
Two scripted tests passed without the fix: a download makes the device probe, and with one short push or a round trip of 40 ms the challenge arrives before the next duplicate takes the flow back. `receiving_device_migrates_if_it_hears_its_gateway_but_cannot_reach_it` fails without it at 20 pushes and a round trip of 600 ms.

## Resends to failed gateways

The sender's anycast gateway works, but routers still send the peer's ACKs to a failed one, for 0.7 to 1 s. The sender cannot tell which direction fails, so it leaves the anycast address and tries gateways directly.
When the routers have converged, its next resend goes to a failed gateway, and it waits another interval of its backoff before it returns to the anycast address.

**Fixed.** A detour now skips a gateway whose answer to a heartbeat is overdue, unless all are. The four seeds pass, and so do 5556 and 610011731, which had the same cause.
**Open:** a gateway that has died since its last answer can still get the resend, as in seed 91531 (2.8 s), where three gateways fail within 3.5 s. A shorter wait after the first detour was not tried, since it adds resends to an overload.

## Status

No fix was tried for the other seeds: the sweep ran after the last change to the product. The `known_issue_` test in the module `seeds` replays seed 810354887, so a change of a timer or of the generator can make it pass without a fix.
The P5 seeds are covered by the two `known_issue_process_whose_clock_was_set_back_` tests.

## Version 0.4.0

A million fresh seeds ran on a release build of `7d79f35`, in 17 minutes on 14 threads of a loaded machine. 31 fail. None gives a wrong byte or shares a tuple.

| family | offset | ranges, without the offset | seeds | failures |
|---|--:|---|--:|--:|
| base | 0 | from 563000000 | 200,000 | 6 |
| other cluster size | 10⁹ | half from 563000000, half from 564075000 | 150,000 | 6 |
| NAT | 4·10⁹ | 563000000, 565075000 | 150,000 | 5 |
| XDP model | 2·10¹² | 563000000, 566050000 | 100,000 | 2 |
| zones | 4·10¹² | 563000000, 567050000 | 100,000 | 5 |
| edits | 8·10¹² | 563000000, 568050000 | 100,000 | 4 |
| vanished devices | 10¹² | 563000000, 569019000 | 38,000 | 2 |
| bursts | 2·10⁹ | from 563000000 | 2,000 | 0 |
| plain | 9·10¹⁸ | from 563000000 | 80,000 | 1 |
| plain with zones | 9·10¹⁸ + 4·10¹² | 563000000, 564020000 | 40,000 | 0 |
| plain with edits | 9·10¹⁸ + 8·10¹² | 563000000, 565020000 | 40,000 | 0 |

A mistake of the first half: the variants had the same numbers as the base, and so the same scripts. One script failed three times. The second half gave each family its own.
The count is not comparable with the 17 above, since the families differ.

Seeds in parentheses come from earlier sweeps, and are not among the 31.

| seeds | violation | cause | status |
|---|---|---|---|
| 4565125218 | 100,000 datagrams | [A loop of probes](#a-loop-of-probes) | fixed in `e34ba33` |
| 9000000000563044351 | **P1**: a plain flow stalls | An egress rule is removed, and all gateways are replaced. The only host with a copy delivers it 4.6 s later. By then the rule in the gateways' file has opened a flow, and afterwards both directions are dropped. That the copy counts the rule as released is inferred from the drop counters. | open |
| 1000569020466 | **P1**: a timeout | The seed shrinks the recovery tables to 3 entries, and a backend resends to about 270 vanished devices. Almost every resend of one live flow is dropped for 18 s. | open |
| 2000566093727 | **P1**: a fence resets two flows | The older of two processes wins, as in the next row. | [limit](../../docs/guarantees.md#limits-of-identities-and-clocks) |
| 563074270, 1563074270, 4563074270, 1564075124, 1564103312, 8000568088057 | the older process wins | The successor's clock is behind, and its gateway lacks the cluster time: it has waited its 2 s, or has heard only a resumed VM or a process that missed a jump. | limit |
| 563157854, (2000000040175) | the same | The older process is first accepted after a jump. In the first seed the two start 4 ms apart. In the second, lost heartbeats have just ended the newer one's lease. | limit |
| (2000690141198) | the same | A pending connect ends the wait of a gateway with an unset clock. | known before |
| 4000563013306, 4000563043585, 4000567052077, 4000567077517 | a replacement gateway is evicted | Each is paused for over 1 s from its start. The schedules match the known issue. Their clocks were not checked. | known before |
| 563111307, 1564135386, 1000569034261, 4000567094595, 8000563031415, 8000568088431 | P4: 2.0 to 3.0 s | Resends arrive through a live gateway, and the inside endpoint answers through a dead one. The last three have no loss of data datagrams on that path, so the earlier description, "after heavy loss", was too narrow. | known before |
| 4563069656, 4565089145, 2000566092914, (2000690056829) | P4 or P5, up to 2.8 s late | [`Queued` and then `Unreachable`](#queued-and-then-unreachable) | open |
| 563199694, 1564085982, (2000690167010, 2000934004609) | P5: 0.3 to 1.2 s late | The only gateway ends in the first 2 s. Its replacement has an unset clock, and no endpoint has a flow, a lease or a copy, so it gives no verdict for over 2 s. | open |
| 4563052346 | P5: a timeout | The device forgets the flow, and the backend's backup is deleted. The gateway needs the record to verify `TaggedDeny`, gets `Deny` (damaged), and keeps forwarding from its cache. | open |
| 563148967 | P4: 2.3 s | The only gateway left resumes from a pause that spans a key rotation, and the backend does not answer its queries. Why was not traced. | open |
| (2000690104291) | P4: 2.5 s | A handshake of 1.2 s makes the first timeout 1 s. Routers then send two resends to a gateway that has just died. | open |
| (2000000009500) | P4: 2.1 s | One gateway restarts twice and answers `Unreachable` while it starts. The device and the backend then each lose a resend to the other gateway, which has exited. | open |
| (2000690067280) | a connect times out | The only listening backend has crashed, and the gateways cannot hear each other. Each answers `Unreachable` instead of refusing, which fits the rule for [a gateway that may know less than another](../../docs/development/protocol.md#readiness). | open: the seed passes at `7d79f35`, so the test is scripted |
| 563090254, 1564090896, 8000563002450, (650000354) | P6, P5, a refusal, P4 | [Errors of the checker](#errors-of-the-checker) | open |

### A loop of probes

A backend that took its device's gateway for failed sent `PathFailure` with every segment after a timeout, pure ACKs included. The gateway sent the device `Unreachable`, the device probed, and the ACK of that probe had the next `PathFailure`.
The loop ran once per round trip until the backend's data was acknowledged. With half of the datagrams duplicated, it sent 86,000 in 20 ms. Only a segment that expects a reply now has that frame, as the protocol already said.
At `e34ba33`, the other 30 seeds still fail, and a repeat of all 150,000 NAT seeds, 40,000 base seeds and 20,000 plain seeds has no new failure.

### Queued and then Unreachable

`Queued` makes a flow wait for twice its silence, up to 10 s, which suits a storm. After an outage of 3 to 5 s, a gateway's estimate of 6 to 409 ms has the same effect, and the `Unreachable` that follows does not shorten the wait.
Ending the wait there was not tried: in a storm those reports come late, and resends lengthen the queue. It needs the storm benchmarks.

### Errors of the checker

No waiver was widened. The first three seeds now pass, since a restarted gateway registers no new process for 2 s. The checker is unchanged, so scripted histories in `pumice-check` show the first two errors.

- **563090254.** A gateway restarts without downtime and registers a superseded process, which dies with its successor 90 ms later. SYNs go to its address within its lease, and nothing accepts them. The checker counts a pause or an isolation as a reason to have missed the successor, but not a restart.
- **1564090896.** A restarted gateway first hears a resumed VM, which completes an exchange of its own flow. The checker takes that process for gone.
- **650000354.** The checker holds a fenced process's own request to P4.
- **8000000501583.** The link to a backend drops everything for 4 s. The gateway sends no `Reset` to an endpoint without a lease, so no dropped datagram has the session, and no waiver applies. The reset arrives 65 ms after the link returns.
- **8000563002450.** The service is removed between two attempts of one SYN. The refusal is right, but its reason is `NotListening`, not `NoRoute`.

## After the speed work on storms

Three sweeps of 200,000 fresh seeds ran on release builds. The starts of the first two were chosen before any result. The third was added because a fix of parked misses landed after the second, and it gives the manual's figures.
Each family has its own million above the start, in the order of this table.

| family | offset | seeds |
|---|--:|--:|
| base | 0 | 36,000 |
| XDP model | 2·10¹² | 32,000 |
| other cluster size | 10⁹ | 26,000 |
| NAT | 4·10⁹ | 26,000 |
| zones | 4·10¹² | 18,000 |
| edits | 8·10¹² | 18,000 |
| plain | 9·10¹⁸ | 16,000 |
| plain with zones | 9·10¹⁸ + 4·10¹² | 8,000 |
| plain with edits | 9·10¹⁸ + 8·10¹² | 8,000 |
| vanished devices | 10¹² | 7,600 |
| vanished devices, XDP model | 3·10¹² | 4,000 |
| bursts | 2·10⁹ | 300 |
| bursts, XDP model | 2·10¹² + 2·10⁹ | 100 |

| start | commit | failures |
|--:|---|--:|
| 471000000 | `dc72c677` (0.4.0) | 4 |
| 471000000 | `d3a869f0`, before the speed work | 3 |
| 471000000 | `4069fa75`, and again with [the fix of a jump](predecessor-follows-a-jump-during-discovery.md) | 3, the same both times |
| 391000000 | `94b445c6` | 1 |
| 361000000 | `348d6937` | 4 |

So 8 of 600,000 fail, and no sweep is clean. Counts this small show no difference between the versions. None gives a wrong byte or shares a tuple.
Both seeded tests of UDP pass 500 seeds from 484000000, with the fix of the jump, and 500 from 374000000 at `f3f93e80`.

| seed | violation | 0.4.0 | `d3a869f0` | cause | status |
|---|---|---|---|---|---|
| 2000472001271 | P4: 3.1 s | excused | excused | [A renewal with late heartbeats](#a-renewal-with-late-heartbeats) | known before |
| 3000481000533 | P4: 2.5 s | passes | 4 waits excused | The same, with heartbeats that are delayed by 1.5 s. | known before |
| 4000475012685, 4000365014518 | a replacement gateway is evicted | fails | fails | Each is paused for about 1 s or more, just after its start. Their clocks were not checked. | known before |
| 9000004000398001969 | P5: no reset in 5 s | passes | fails | [Candidates that change](#candidates-that-change) | open |
| 361015562 | P4: 2.15 s | 2 waits excused | fails | After 50% loss, both first gateways exit. The device gets resends through a third, and answers through the other two. | open, like the inside endpoint's case above |
| 1363020069 | P5: timeouts | fails | fails | The backend's clock jumps by days. The only gateway dies 0.5 s later, and the backend restarts with its clock set back. From the schedule, no survivor has the former time. | [limit](../../docs/guarantees.md#limits-of-identities-and-clocks) |
| 9000000000367004073 | **P1**: a plain flow stalls | fails | fails | [A fetch across a cut link](#a-fetch-across-a-cut-link) | open |

Two seeds of the first range fail only at `d3a869f0`. They now pass without a fix that aims at them, so their causes may remain. In 2000472004150, an aborted flow repeats its RST to a dead gateway while the replacement is starting, and the reset is 93 ms late. 9000008000479004594 has no reset of an outbound plain flow, and was not traced.

No fix was tried for the open seeds. They were found in the last minutes before the code was frozen.

### A renewal with late heartbeats

A backend with a renewed credential ignores queries that are signed for the former one, until the gateway has its heartbeat. In the first seed the link to that gateway is cut, but one duplicate of a heartbeat passes and prolongs the lease. The gateway sends `Queued` for 2 s, which keeps the device there.
The flow resumes at the same microsecond at `d3a869f0`. The waiver needs the gateway's `Unreachable` within the 2 s, and that now comes 61 ms later, because the XDP model holds a miss for 100 ms before the worker repeats its query.

### Candidates that change

Within 60 s of an eviction, a denied segment waits for heartbeats that are newer than itself, which takes two periods. A retransmission with the same candidates keeps that time. Here those at 1.4 s and 3.0 s each query a backend again, and the wait starts anew, as a temporary log of the evidence showed.
That changing weights cause the new candidates is an inference. The run ends at the deadline, so the reset's time is unknown. `worker/waiting.rs` is unchanged since 0.4.0.

### A fetch across a cut link

Two gateways offer a new generation. The only host requests it from the first, which does not hear it, and ignores the other's offers for the 1 s of that attempt. It opens a flow on the new ports through the second. Both gateways then lose their state, and the generation is gone.
The limit for that loss allows only a few round trips. A fetch without any page could move to the next gateway that offers the copy.

### Waivers and the XDP model

`pumice-check` and the simulator's `seeded` and `plain` modules are unchanged since `d3a869f0`, so no waiver is wider and no fault is gone.
The model follows the program in holding admitted misses without a recovery, and in refusing agents' SYNs. The scheduler is the product's own code.
Plain seeds run without the model. So the program's drops of plain SYNs, its choice of another worker for them and its queries to further zones are tested only by the target `xdp`.
