# Review of the fault tests that changed with protocol 2

By a reader that wrote none of the changes. Every test function of `a584a08` was compared with `24490f7` by name and body, as were the simulator's models, its waivers and the checker's reset rules.
Of 581 tests, 29 were gone, and 220 were new. No regression seed was removed. `steering.rs`, `lasting_overload.rs` and the limits of the storms in `congestion` were unchanged.

| change | verdict |
|---|---|
| `overload`: a queue of 100 frames a second became a processor on which bundled frames are cheap. | **Weaker, and restored.** The storms drain in 44 and 50 s on the new model, and in 66 and 68 s on the old. Both now run, with the old limit of 100 s. |
| The independent check's service got no `access = "public"`. | **Weaker by omission, and restored.** Outside clients would be refused, which the check counted and accepted. It also still expected exit status 1. |
| `gateway_does_not_take_its_own_pause_for_congestion` was removed with its detector. | **A gap.** The new estimate of the horizon took a pause for a round trip, and no test saw it. `list_refresh` now does. |
| An unanswered device: under 20 frames in 10 s became 14 in 8 s and 57 in the next 4. | **Looser,** and accepted as a trade: the search probes each of 40 gateways once, and the bound for finding the last survivor fell from 80 s to 12. |
| The congestion model divides the initial query window by 16, and is told its horizon. | Accepted with a reservation. The model is a hundredth of full size, but it does not test that a gateway measures its own rate. |
| 20 tests of the old detectors, shedding shares and deferral went with those mechanisms. | Accepted. Their outcomes are held by `lasting_overload`, `endpoint_queues` and the new tests of admission and windows. |
| `limits`: a first window of 64 queries for 512; `Queued` frames are allowed; up to 4,000 dropped misses for 3,000. | Accepted. They describe the mechanism, and order, no loss and the admitted retransmission are still asserted. An outside probe is now answered during a backlog. |
| A stranger with a stolen session id may receive an `AddressChallenge`, where it got no byte. | Accepted: migration needs it, and `takeover` adds four tests. |
| The simulator's waiver for congestion is gone, and an abort must now reach the peer in 2 s. | Stricter. |
| Reno's window and throughput tests became those of the paced sender. | Accepted: they held an algorithm, not a promise. |
| Two health tests set `fail_open = false`; XDP's fault test runs through the lab. | As strict. |

A second pass, to `47540fe`, found the waivers and the storms' limits unchanged, and seven more regression seeds. Unit tests followed two constants: a queued SYN is refused after 4 s for 3, and
`Queued` postpones by a twelfth of `user_timeout` for a sixteenth. `longer_horizon_gives_fewer_timeouts` lost its demand that a 32 s horizon halves the timeouts. None holds a promise.

## From `cc45dc8` on

The same kind of reader, from the diffs.

| change | verdict |
|---|---|
| `16f2ed4`: NAT seeds no longer excuse a lost last ACK. `df4bde3`: the short connections of `storm-nat` are behind NATs too. | Stricter. |
| `a6b1803`: an unanswered device again sends under 20 frames in 10 s. | Stricter. It undoes the looser limit above. |
| `a6b1803`: the storm beside a migrating flow has 30,000 flows for 20,000. | Stricter: the limit is unchanged. |
| `a6b1803`: the table of stalls uses stored floors, one for all four variants of a row. | No test asserts on it. Its ratios are only as good as those constants, which `print_floors` measures. |
| `df4bde3`: a push to an idle IPv6 device may take 64 s. | A new case with a weaker promise, which the manual states. IPv4 keeps 36 s. |
| `df4bde3`: an idle device's traffic is counted with one gateway for four, and over 13 hours for 3. | **Looser in the list's size,** stricter in including its fetch. Three more entries every 13 hours are a few kB of the 10 MB. |
| `df4bde3`: no forged `AddressUpdate` is sent to a device. | Accepted: the frame is gone. |
| `912ac73`: a gateway hears an old process only after the current *incarnation*, where any lease of the identity sufficed. | **Looser, and accepted.** It is the stated assumption, which the old filter did not enforce. The seeds that it cures were not fixed in the product: a cold gateway that hears a clone first can still reset flows. |
| `d75ce81`: a late lab host stops opening flows halfway between the sweep and the time limit. | Accepted. Those flows count as not offered, and so toward an invalid run. Every opened flow is checked as before. |
| `affd2a5`: a simulated gateway with a backlog reads one SYN in a turn, for half a batch. | Accepted with a reservation. The real worker also reads fewer, but the model reads none while other input waits, so it is easier on established flows than the product. Only the lab tests that difference. |
| `affd2a5`: `limits` answers all 1,500 queued misses. `54ca92b`: a burst of 4,500 for 2,500 overflows a ring. | As strict. |
| `42975e3`: a gateway redirects, and does not refuse, a SYN that no backend accepts during its first lease. | Accepted. Both phases are asserted. |
| `fb47f70`: a flow's wait ends when its keepalive is answered after its FIN. | Accepted. The time comes from the stack's last received segment, and the FIN's ACK shows that no data waits. |
| `a260daf`: a gateway whose only key is retired now opens a flow, where the test demanded that it opens none. | Accepted, as a change of the product. The test still shows that no backup is under the retired key, and adds the recovery and the reseal. |
| `ec2cdc4`: the waiver for lost probes also covers a segment to a dead gateway that a partition dropped first. | **Looser, and accepted.** It is the documented rule, and still needs a lost probe of a live gateway. Its three seeds were not fixed in the product. |
| `1c152b7`: a plain peer's own RST does not start the 5 s for a reset. | Accepted: nothing may answer an RST. |
| `b4cf8a4`: a second metric may lack a series in the test of the alert rules. `63efdfb`: a replaced group's hosts use more threads. | As strict. |

### The plain simulator's three relaxations

| as first written | verdict then | since `961dc63` |
|---|---|---|
| A sender that has backed off gets 60 s more for its RST. | **Too wide.** Any error passed, a timeout too, and the 5 s were not measured. | As strict as the promise for a plain peer: an RST within 5 s of its next segment. An inside end gets 65 s, since its RST comes from the peer's TCP. |
| A flow whose tuple was reused needs no RST, and may get one in `LAST-ACK`. | **Too wide.** It excused both ends and any error. | Accepted. Only the inside end is excused, and a live flow only for an RST after every byte and the FIN. TCP without a gateway does both. |
| Runs with cookies wait 120 s before the last exchange. | **Too wide.** No reset was ever checked while cookies were valid. | Accepted with a reservation. Only a flow whose query was vetoed is excused, but then for good, although its next segment should draw the RST. |

`5ef4939` then removed the excuse for the inside end, and `0945cca` demands the RST again at the segment after a veto. Only a flow that times out before that segment is excused.

## A third reading

By another reader that wrote none of the code, from the diffs and the checks as they stand.

| change | verdict |
|---|---|
| `0945cca` and `1c152b7` together | The rule is right: nothing answers an RST. But **its eight seeds passed by an exemption, not by a fix**, and the manual stated that exception to P5. The exemption was also wider than its reason: it took any error for a timeout, and any `Uncertain` answer for a cookie's veto, at any rate. |
| `ec2cdc4` | Confirmed as above. Only the lost probe of a *live* gateway counts, for 0.5 s, and only for segments to a dead one. |
| `63efdfb`: `endpoints_per_process` from 3,000 to 6,000, after the test had failed | Accepted with a reservation. Load, faults, timing and limits are unchanged, but the hosts get three threads for two, evenly. So the test no longer shows what a saturated backend does, where [those runs](group-credentials.md#under-the-checker) missed P4, P6 and once P1. The late segments behind P6 were not traced. |
| `47b70b6`: the TUN tests' overheads from 123 and 143 to 127 and 147 | As strict. The priority token adds 4 bytes: 48 + 8 + 3 + 56 + 12 is 127, the manual's MSS of 1,165 less timestamps. The tests still demand equality and no fragment. They had been red since `4ecdd09`. |
| `c625526`: the independent check waits for a plain peer with undelivered bytes | Accepted. It is still `Stalled` at the later end, and short messages keep their limit. A plain bulk flow, which has no limit on delay, may now finish up to `user_timeout` late and not 15 s. |
| `ab1f0b9`: P4 judges no wait that begins after the peer has stopped; P5's short bound needs a successor with the same identifier | Accepted. Neither was promised, and each has a control that still fails. |
| `ab1f0b9`: a lost or delayed first heartbeat counts as a lost probe | **Looser, and accepted.** P4 assumes that the survivor hears heartbeats. Like the rule for probes, it also excuses an endpoint that had another live gateway. Its three seeds were not fixed in the product. |
| `5f8828b`: the exemption for a cookie's veto is gone, since the product no longer needs it. | Stricter. It ends the reservations of the first row. |
| `19a12a4`: a lost plain stream behind a closed window gets its verdict at the deadline. | Accepted. The deadline is unchanged: 5 s from its next segment. |
| The routers' blackhole is measured every 100 ms, and not only when a failure is detected. | **Looser, and accepted.** It is the documented rule, with the same threshold. Its seed was not fixed in the product. |
| The simulated operator waits until its count of endpoints is 1.5 leases old. | Accepted. `key retire` now does so itself, which a test of real processes holds. |
| `0ac6a95`: the scheduler's unit test expects another order. | Accepted: it describes the mechanism. |
| A drained gateway that has exited counts as a blackhole while routers keep its route, as they do when all drain. | **Looser, and accepted,** by the same documented rule. Its two seeds were not fixed in the product. |
| The measured floor of a simulated storm also rejects a span whose median stall is high. | Accepted with a reservation. No test asserts on it, but it can only raise a floor, and so lower the published ratios. |
| `a3c5e7c`: the failover's unit tests moved beside their types, and two follow changed constants. | Accepted. All 17 remain by name, and six are new. None holds a promise's limit. |
| The simulated processor has a socket for probes, and reads SYNs in every turn while it sheds. | Accepted. It follows the real worker, and no limit, seed or load changed. The reservation on `affd2a5` still holds outside shedding. |

## A fourth reading

By another model that wrote none of these changes, from the diffs since `6153c94` and with planted faults.

| change | verdict |
|---|---|
| `c2f126b`: the test of tuple reuse drops the old flow's pure ACKs at the server's host until the stale write. | **As strict.** Assertions and timeouts are unchanged, and an RST or data still passes the rule. It passed 100 of 100 runs. It failed 6 of 6 when a released flow kept its slot in the state file, and 6 of 6 when a new socket's SYN counted as a retransmission. |
| `5642b56`: two tests moved to `restarts.rs`. | Unchanged. But no test had a restored flow with a cookie's offset, a FIN in flight, closed windows or an outbound tuple. Each now has one. The first fails if the offset is left out, and the second found [an older bug](tun-agent.md#connection-tracking-reaches-time_wait-early). |
| `5642b56`: a restored flow claims only its socket's range. | No live flow was found that it resets or stalls for good. It [missed sockets in TIME_WAIT](independent-check.md#a-restored-established-flow-did-the-same), which is fixed. |
| `61b7db1`: the golden bytes of `KeyReport` changed within version 3. | Accepted only because 0.3.0 has no release yet. Gateways built before and after it misread each other's reports. |
| `fba0bcb` to `348ccbb`, otherwise | They add tests and seeds, and change no checker, limit or existing assertion. |

Two delays remain after an agent's restart, both found by reading. Until a restored plain flow has sent a segment, its challenge ACK has a window of 0, so a stray SYN costs a live peer one window probe.
The dump reads a socket's queue length and its unsent bytes at different times, so a concurrent write can shorten the range. An ACK beyond it then counts only with an exact sequence number, and is never denied.

## A fifth reading

By a model that wrote none of these changes.

| change | verdict |
|---|---|
| `59bd5e0`: the checked `user_timeout` counts from the last new ACK or window opening. | **Looser, and accepted.** That is the documented timeout. It is read from headers, and not from the agent, and no 2 s bound moves. |
| `264ebb6`: P6 uses the arrival of a paused process's packets. | As strict. It takes the last arrival, so a late packet still fails. It has no control test. |
| `e2d53c2`, `0b7ae71`, `bdbfa53`: three exemptions see losses that they had missed. | **Looser, and accepted.** Each is a documented assumption with an unchanged bound, and 200,000 seeds excuse as many waits as before. Their seeds were not fixed in the product. |
| `c9110da`: `assert_reset` retries an interrupted read. | As strict. |

## A sixth reading

By a model that wrote none of these changes. The last three rows rest on reading alone.

| change | verdict |
|---|---|
| `101ad8f`: the rewritten test of a dead predecessor's late heartbeat. | **Weaker, and corrected.** It passed, as did every regression seed, with `is_successor_of` planted for `is_proven_successor_of` in `register_claimant`. The predecessor's lease now lasts 3.6 s of the test's 5 s, and only its end allows the reset. The test now waits for that end, and fails with the planted fault. |
| `101ad8f`: both processes are challenged before their counters decide. | No new way to fence both was found. But **only an entry's first contest is protected**, since `order_deadline` stays set. In a gateway test, the older process's heartbeat was 1 s late and was challenged. Another, 5 s later, displaced the leased successor at once. That is the behaviour from before the commit. |
| `e432f6d`: acknowledged content answers no probe. | Accepted. A keepalive with a garbage byte or a repeated FIN no longer ends the wait, but a live peer answers the probe itself with an empty ACK, which does. A window probe's byte is not old. |
| `4504de5`: four answers to old empty ACKs in 100 ms. | Accepted. Segments with a byte or a FIN are always answered, and so are empty keepalives and window probes at `receive_next - 1` that pass the other checks. Older probes get an answer in each interval. |
| `0ad05e9`: the recovery rate counts every class but SYNs. | Accepted. It changes only estimates, and ends no flow. It has no test that fails without it. |

## A seventh reading

By a model that wrote none of these changes, by reading alone.

| change | verdict |
|---|---|
| `edaaa33`: the DNS test pauses each gateway, and refreshes the list every second. | **Looser, and accepted.** Lookups that last until the first refresh now pass, and a failed refresh can cause the lookup that the flow's timeout should. `device_requests_a_dns_lookup_only_after_a_timeout` still checks both in the simulator. That lookups stop after a pause is new coverage. |
| `edaaa33`: the rotation test waits for the admin socket. | As strict. |
| `98ef120`: interrupted socket calls are retried. | As strict. Only `EINTR` is retried, and `assert_reset` still fails on data or the end of the stream. |
| `585606f`: a process opens no flow that is due at or after its successor's start. | As strict. The successor opens those flows, and the checker is unchanged. |
| `d0cac05`: the simulated operator waits out a lease only after a departure. | Accepted. It never waits longer than `key retire` does, and without a departure it retires sooner. |
| `d229dc2`: the rule for lost probes counts sends to a paused gateway. | **Looser, and accepted.** A lost or delayed probe or first heartbeat is still required, as documented. But a pause of any length counts, although the datagram is only queued, and there is no control test. Its seed was not fixed in the product. |
| `10388fb`: a gateway with another cluster's secret is no survivor. | **Looser, and accepted.** That is a documented assumption. The controls still fail with a survivor, after the right secret returns, and beyond `user_timeout`. Its seed was not fixed in the product. |

## From 0.3.1 to `c2adf38c`

By a model that wrote none of these changes. Of the 1,614 test functions of `3f6236b`, 191 have no namesake among today's 2,144. Each old body was read beside its successor's.
Tests that kept their names were compared only in the files on changed restarts, keys, ECMP, plain devices, egress, replays, lwIP, the directory, golden frames, reset rules and superseded processes.

### Missing or weaker, and now restored

| old test | what no test checked | successor |
|---|---|---|
| `endpoint_discards_its_plan_backup_while_only_gateways_of_an_earlier_release_run` | A copy from before a rollback does not undo the files of the next upgrade. **It did.** | A TUN agent now ignores a copy that has a `.plan` file beside it: `config_copy_from_before_a_rollback_is_not_restored`. A running endpoint's late copy is a known issue. |
| `gateway_with_another_key_under_the_current_id…`, `two_gateways_with_the_same_wrong_key…`, `gateway_that_dropped_a_key_too_early…`, `…key_that_is_replaced_under_its_id` | The stale files had wrong numbered keys, but no backup was under one, as all are after an upgrade. | the module `numbered_keys` |
| `repeated_syn_replaces_a_backup_under_another_key_with_the_same_id` | a key change within a handshake | `handshake_that_spans_a_rotation_completes` |
| `…restarts_with_a_route_from_an_egress_rules_ports…`, `kept_service_name_keeps_its_restrictions`, `peer_that_has_missed_reloads…`, the three on a disputed `via`, and the start in `reload_adds_no_route_via_a_service_address` | a route alone over a rule; a restricted backend after a rename; a peer two generations behind; where new flows go | the module `changed_files` |
| `address_that_a_peer_has_kept…`, `via_that_a_peer_has_kept…` | The first gateway never hears the host. | a second variant of `flows_outlast_the_file_of_a_gateway_that_started_first` |
| `host_cannot_use_a_public_address_after_the_removal_of_its_rule`, the conflict in `rule_can_be_drained_but_not_changed…`, `restored_plan_backup_is_replaced…` | real processes, and XDP | the module `egress_changes` |
| `announcer_withdraws_the_address_at_each_signal_that_stops_it` | SIGINT and SIGHUP, also at the watchdog | `gateway_is_withdrawn_at_each_signal_that_stops_it_and_not_at_sighup` |
| `reload_widens_the_destinations…`, and the narrowing among 300,000 prefixes | no destinations, `0.0.0.0/0`, and the cost of a narrowing | `rule_without_destinations_equals_one_with_the_default_route`, and that narrowing again |

### Weaker because the product has changed

| old test | today | verdict |
|---|---|---|
| `restart_of_all_gateways_applies_a_change_that_breaks_no_flow`, `changed_via_takes_new_flows_after_the_start_check…` | A restart no longer gives an unused route another `via` under the same pool. The successor hid that by changing the pool too. | Accepted, since no timer may release an entry. `changed_files` asserts the refusal, and the way by a removal and a release. |
| `client_may_reuse_its_port_after_a_reboot_and_for_two_addresses` | At a lone TUN backend, the second connection waits for the first. | Accepted as the price of the client's real port. It is an upgrade step, and `client_ports` asserts it. |
| `upgrade_check` (3), `upgrade_renames_a_service_address…`, `reload_succeeds_at_a_gateway_that_reports_no_settings` | Nothing checks an upgraded gateway's file against a peer of 0.3. | No successor. The upgrade steps forbid a change of shared keys until every gateway is upgraded, and demand the gateway's own program for a reload. |
| `route_leaves_out_a_gateway_that_is_learned_later` | `datagrams_reach_a_gateway_within_a_route` waits for the save before its kill. | Accepted. The old test waited for the same tick without saying so. |
| known issues that became limits: a rebooted device, two lost RSTs, a late final ACK, a dropped write half, a closed socket, 2 GiB without timestamps, a long queue, a takeover, a clone, an idle push, a cold gateway | Each keeps its scenario, and asserts the behaviour that the guarantees state. | As strict. The cold gateway's RST is checked at 50 and 61 s of `holder_timeout`, and no longer demanded at 10 s. |

### As strict or stricter

| old tests | successors |
|---|---|
| the other known issues | The same scenario must now pass. Three have a narrower known issue beside them: few gateways, a queue that just overflows, and a stream that lost every answer. |
| the rest of `changed_restart`, `plain_reassignment`, `plain_relays`, `plain_services`, `plain/device` | `configuration::{restarts, removals, releases, conflicts}` and the renamed tests. A refusal became an accepted change whose flows must survive, in three kinds of restart. The gateways in conflict of `plain_relays` are in `conflicts`, which does not count segments at the other host. |
| the rest of `wrong_keys`, `key_metrics`, `rotation`, `migration` | `wrong_keys` with five stale files, `key_rotation`, `next_secrets`. The votes of `key_conflict`, the fallback key and their readiness are deleted. |
| `directory` (5), `outcomes`, `superseded_process`, `reset_rules`, `tun/idle` | Counters and idle times became epochs. A reset of the successor's flows became no reset, the order is checked for eight combinations, and the model has one more necessary rule. |
| `plain_replays`, `cookie_servers`, lwIP | A delayed ACK or RST became a prompt one, and no second copy is checked for every pause. The lwIP test that accepted either outcome became two with one each. |
| the flow log (7), `xdp/lifetime`, `/ready`, routes, golden frames, settings, state files | Renamed, with the same fault. Gap markers became the times of proofs, and the XDP program now stays attached. |
| unit tests of resend budgets, sleeps, three miss queues, plans and settings pages, and the announcer's URL and token | Deleted with their mechanisms. `vanished_peers`, `suspended_device_is_reset…`, `queued_queries` and `transfers` hold the scenarios. |

### Checkers and waivers

| change | verdict |
|---|---|
| `439323dd`: the affinity seeds | Stricter. A move is judged by its direction, and excuses neither a later move nor a reply without a yield. |
| `bf6ba0ca`: the waiver for epochs | Narrower: every answering gateway must be behind, where any running one sufficed. It still reads a gateway's wall clock, and not the cluster time that it may have learned. |
| `bf6ba0ca`: the wait for a first copy | Not loosened there, but **the seeds still skip that wait,** so two regression seeds pass only without it. Both are known issues with it. |
| `82a9df64`: closed UDP ports | It adds two tests, and changes none. |
| `seeded/superseded.rs` | Stricter: gateways may hear any old process first, and only a clone is held back. P6 counts from the old process's stop if a gateway missed the successor, which has a control test. |
| the plain simulator | It adds updates, evictions and an audit of payloads. One exemption is new: a lost stream of a released address needs no RST, which is a stated limit. It applies once any gateway has released the address. |

The tests of a released rule and of a changed credential each failed with a planted fault: grants that ignore the configuration's revision, and a copy that is never restored.
The test of the signals failed in one of 177 runs, at a load average of about 100: the gateway that had just been restarted was withdrawn too, and no core had paused. That run's logs were not kept, and its cause is unknown.

## From `c2adf38c` to `1378a753`

By a model that wrote none of these changes. A verdict rests on reading unless it names a run.

### New limits

| limit | verdict |
|---|---|
| The three on the cluster time | Accepted. Each has two executions with the same inputs at the gateway that must decide. Two of the five tests are seeds, which a change of timing can void. |
| All gateways lose their state | Accepted. The inputs are those of a new cluster, and the test has a control with saved state. |
| The successor of a crashed gateway does not end the wait for an RST | Accepted. `restarted_gateway_adopts_no_history_after_a_lost_report` has the other execution, in which an RST would end a live flow. |
| A wildcard UDP server on an ephemeral port | Accepted. The test gets the same replies from Linux with a default route to a NAT. |
| A resolver on the inner address | Accepted by analogy: a host whose NAT is gone loses the same queries. No test runs that baseline, and the test no longer looks up a seed. |
| An unknown connection id within 10 s | **Partly rejected.** A search could tell the two clients apart, so the stated reason was wrong. It stays a limit because nftables also follows the tuple. No test had another backend's id; one now does. A second shows that the wrong backend keeps the id, and gets the client's packets from later ports too. That is a known issue. |
| A payload with an acknowledgment number of the former connection (`def9b428`) | **Partly rejected.** The old row is closed for an idle entry, and its test is stricter. But for 1.1 s an active entry passes its range whatever the sequence number, so the segment need not be valid for the former connection, and connection tracking checks both numbers. That part is a known issue again. |

### Changed tests

| change | verdict |
|---|---|
| `9bd873fd`: no RST is due to a server that `destinations` has lost | **Looser, and accepted.** It needs a released entry and a lost stream. The gateway sees the same if a later generation has restored the server, and an RST would then end a live flow. |
| `9bd873fd`: no renames in seeds with agents | **Not a bug of the product.** With renames restored, 2 of 15,000 seeds failed again (8000000002343 and 8000000008083). The address had no backend, and the only gateway that the device heard could not know that, so it answered `Unreachable`. The checker wrongly assumed an acceptor. The fault was removed instead of that assumption, so these seeds still lack renames. |
| `7f40ddb8`: the rebinding ngtcp2 clients lose no datagram, and former ports pass replies | **Looser, and accepted.** A control without Pumice, through a relay that only changes ports, stalled one of eight clients in 139 changes with 10% loss, and none in 152 without. The test still demands one handshake and a `PATH_CHALLENGE`. |
| `datagram_restarts` | Stricter for mappings, which now pass a real restart. The stream's test gives the successor the saved state, as the fix needs, and demands every reply. The case that remains is a known issue. |
| `f5414995`: `run_rank_order` | As strict. Two ranks have changed their order in the product, and three new scenarios hold the reason. |
| `528e1f36`: up to one resend of each flow may go to a dead gateway, where none could | **Looser, and accepted.** It counted a deleted mechanism, and the 2 s test beside it now passes. The removed storm equals the routed one that remains. No seed has a backend that leaves the choice to routers any more, as one of 0.3.1 does during an upgrade; two scripted tests imitate it. |
| `558ec97a`: sixty downloads for forty | Stricter: forty must now complete, and two known issues pass with more cases. The test of the longer timeout has only an upper bound. |
| `363b9ba3` | It changes no existing test. |

### Code

| change | verdict |
|---|---|
| `363b9ba3`: can a recorded resend move a flow? | Not after its segment is acknowledged, not twice, and not to another IP address. Before that, a copy from another port of that address can, until the device's next segment, as the manual states. The tag has no time, so an unused proof is valid again if the flow has not migrated and the holder expects exactly that sequence number after a wrap. A refused copy still counts as `SessionMigrated`. |
| `26eb8eb7` | Accepted. Only 0.3.1 writes a plan file. A crash between the copy's write and that file's deletion loses only the saved copy, which a gateway sends again. |

## From `c2adf38c` to `105a86e4`, read again

By another model that wrote none of these changes. A verdict rests on reading unless it names a run.

| change | verdict |
|---|---|
| `528e1f36`: `detour_skips_a_gateway_that_has_missed_a_heartbeat` allows a packet of each flow to the dead gateway | **Weaker, and restored as a known issue,** which overrules the verdict above. The scenario is unchanged and the count is visible on the wire: 17 packets for 16 flows, where there were none. The new limit is exactly that result. |
| `528e1f36`: `shedding_gateways_keep_p4_if_only_devices_use_anycast` is gone | As strict. The routed case of `shedding_gateways_keep_p4_with_either_steering` is now that storm, with the same limits and a minimum of connections. It passed. |
| `528e1f36`: `anycast_is_suspended_while_that_path_has_another_source` is gone | Accepted. Its mechanism is gone, and `anycast_backend_works_behind_every_kind_of_nat` keeps the outcome and its limit. |
| `f84a3baa`, `7422536a`, `597b733b` | The first two add a regression seed each, and the other seed of `7422536a` stays a known issue. The third changes the product and no test, so nothing holds its rule. |
| `d2545226`: the test of source affinity waits for a mapping that repeats | **Weaker, and it hid a bug.** In the simulator, a new gateway that hears one of three backends 300 ms late gives that backend's source to another, with 4 of 4 seeds. At 100 ms it never did. That is now a known issue, beside a passing test of the prompt case. The wait stays, since real processes meet the bug only by chance. Nothing proves that the original failure had this cause. |
| `announcement_delay` of 2 s in `plain-site` and `plain-site-quarter` | Accepted. The former 0.5 s sent flows to a gateway that was not ready, which `[announce]` does not do. But a gateway is ready after about 1 s, so its first second now has no traffic. |
| `announcement_delay` of 4 s in `udp-faults` | **Looser, and accepted** for the same reason: with 0.5 s, the verdict depends on how fast the machine loads an XDP program. At a load average of about 50, two runs passed with 0.5 s and two with 2 s. `flows_follow_weights_and_stay_through_a_doubling_a_drain_and_new_gateways` holds inbound UDP at a gateway that has just become ready. Routers that wait for readiness would be the strict replacement. `plain-site-tiny` still has the race. |
| `user_timeout = "45s"` in `plain-site-quarter` | Accepted. Flows time out sooner, and resets are due within the run. It removes the case of a cluster younger than `holder_timeout`, a documented limit. The run that failed is no more a pass for it. |
| `0bfdd52b`: the unit test of `ResetPolicy` | Accepted with a gap. An unchecked offer must reset nothing, which the new test of a restart holds. The case of a weight that returns and cancels the resets moved into the two callers, and had no test there. `serve` now has one, which passes. The TUN agent has none. |
| `558ec97a`: sixty downloads for forty | Stricter. Forty must now complete, and sixty must still complete with a timeout of 300 s. Both passed. Linux was measured only with forty, so the comparison does not show that it fails sixty. |
| `558ec97a`: `user_timeout` can last twice as long | Accepted as a documented change of the product, for a slow path whose peer answers. **Its test also passed if the flow ended at once.** It now demands 120 to 124 s after the last progress for a silent peer, and 240 to 244 s for one that answers. |

## From `2269f14f` to `54db7e24`, with `66ea902b` and `0e88283b`

By another model that wrote none of these changes. A verdict rests on reading unless it names a run.

### Changed tests

| change | verdict |
|---|---|
| `live_flows_keep_p4_at_a_gateway_that_lost_flows_saturate` allows 30 s for the resets, not 10 s | **Weaker, and restored as a known issue.** It fails with 10 s and passes with 30 s. The former version failed before it reached that bound. Its new check of each live flow is stricter. |
| `c3c8b14b` | It deletes no test, and two unit tests follow their rules. But `storm_whose_queue_outlasts_every_lease_breaks_no_flow` failed at `54db7e24`, with a stall of 95.5 s against 90 s. `87460dca` restored four rules, and it passes with its limit unchanged. |
| `f213e25c`: the audit keeps a state file's path | Accepted. The state is still lost, and the removed case has its row, a failing test and a control. |
| `--health-fall 1` in `restarted_agent_keeps_its_health_until_its_first_check_ends` | Accepted. That one failure decides was the bug, and a new test holds the count of three. |
| `0ec91965`: the plain fixture accepts an isolated gateway | Accepted. The wait can only end earlier, and routes follow it. It no longer proves that such a gateway was ever ready. |
| `7de17768`: the lab's routers | Stricter for a gateway's first second. **Looser** in that a plain server's flow no longer changes gateways after its SYN-ACK, so earlier runs had more misses than later ones. Real routers do not move it either. |
| `restart_host` converts a claim's time | Accepted. A real successor has the same monotonic clock. |
| `golden/v3/frames.txt`, type 141 | Accepted. No release has that frame, and no golden line of 0.3.1 has changed. |
| `ba0dc5d1`: no test of a handover to a backend of 0.3.0 | Accepted, since upgrades start at 0.3.1. |
| The substitute kubelet deletes a pod's veth | Accepted, as CNI plugins do. The former known issue passes only with a veth. |
| `66ea902b` | Stricter, except that a changed id now costs a search, whose delay has a row. |
| `0e88283b` | Stricter. Three of its seeds assert a documented failure, which a change of timing can void. |

### Limits

| limit | verdict |
|---|---|
| A payload whose two numbers fit | Accepted. The former connection could send it, as far as a gateway knows. Connection tracking has a narrower window than 4 to 8 MiB, but the agent returns the payload unread. |
| Pods without a veth | **Rejected.** It is the former row with a narrower trigger. The agent could tell the pods apart by another kind of device, and no baseline was run. A test with a TAP device fails, and passes with a veth. |
| Claims of a connection id | Accepted. nftables also follows the tuple, and the client returns at its next change of port. |
| A gateway that cannot read its input | Accepted. Linux drops alike, and P4 assumes the capacity. No test shows it. The removed row also had the broken flows at full size, which were not run again, and every run on real cores still missed P4. |
| A replacement within a round trip of an evicted process | Accepted. A gateway knows a start only that precisely. |
| Kubernetes: a rule applies once the agent knows the pod | Accepted. Until then the pod looks like one without an annotation. The page's other limits are missing features, or `holder_timeout`. |
| Seed 730011335, which fails P5 | **An open bug,** and not the limit of two late clocks. A restarted gateway has an unset clock, and should wait one lease for the cluster time. It accepts a restarted client after 12 ms, because that client's `flow_count` includes a pending connect and so marks a survivor. The client's epoch then precedes its predecessor's, and its denials reset nothing. The scripted test differs from a passing one only in that connect. A fix was tried at the gateway and not kept: `flow_count` marks a survivor only from version 0.3, or with `key_usages` or an offer's flows. The scripted test and 820 others then pass. But seed 2000890301988, an expected failure that is late by 0.6 ms, passes too, for a reason that was not traced. It also passes if only version 0.3 counts. |

## `9c848ca9`, `8b4fd40c`, `758a32f8` and `e34ba33d`

By another model that wrote none of these changes. Each verdict rests on reading alone.

| change | verdict |
|---|---|
| `9c848ca9`: a pod without a device of its own can inherit a rule for about 11 s after the agent has lost the API server | **Rejected as a limit: an open `data` bug,** and the former row with a shorter window. The executions look alike only through the API server. The node can tell them apart: by the container runtime, or with Open vSwitch by the pod's port. The 11 s are the agent's own interval and timeout, and no Linux baseline was run. It is rare, since the kubelet must start a pod while the agent hears nothing. The second in which a deleted device goes unnoticed is a polling interval too. |
| `8b4fd40c`: the substitute kubelet deletes a pod's device before it unlists the pod | Accepted. The fixture reported a pod's end while the pod could still answer. No assertion or timeout changed, and the API object is still deleted last. One thread runs this code, so no device is deleted twice. |
| `758a32f8`: `replace_stale_routes` | Accepted. The IPv4 deletion cannot hit the successor, since the stale route has another source or a metric that the successor lacks, also if version 0.3.1 added it. `NLM_F_REPLACE` ignores the device, so where two agents route one prefix it can replace the other's route in the shared table. The prefix stays routed, and established flows follow their address rules. A stale route within a wider configured prefix is now kept. The new test covers neither case, nor a changed inner address. |
| `e34ba33d`: `PathFailure` only with a segment that expects a reply | Accepted. A holder that has timed out keeps resending, and each resend still has the frame. A lost one now waits for the next resend. The only new test is a seed, which a change of timing can void. |
