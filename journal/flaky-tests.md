# Flaky tests

The process tests were written one at a time, and each passed alone. Run whole and repeatedly at a load average of 55 to 100 on 24 cores,
the `endpoints`, `tun` and `operator` binaries failed in about a third of their runs. Each failure had one of these causes.

| symptom | cause | fix |
|---|---|---|
| A restarted gateway failed with `Address already in use`. | Local gateways bound port 0, and another socket took the port while the gateway was down. `pumice up` had the same race. A loopback address for each test, the earlier defence, does not stop a socket that binds the wildcard address. | `PortReservation`: ports below the ephemeral range, locked by an abstract Unix socket. |
| A burst of 101 flows through a dead gateway had 100 stalls. | From the code, not reproduced: a flow that moves to that gateway while idle and back during the exchange has the same path before and after. It counted as a bystander, and escaped the P4 check. | A transmission to a failed gateway marks the exchange as stalled. |
| 64 simultaneous SYNs for 64 ports got a refusal. | From the code: a repeated SYN runs its own conflict retries and gets a second port, until the opener denies that session. | The protocol states it. The test requires a denied session for each refusal, and still fills the pool. |
| `iperf3 --bidir` moved no data, before any fault. | Both senders had full windows and no retransmission. That fits `iperf3` pairing its connections by the order of `accept`, which two gateways can change. [A capture](bugs/iperf3-bidir-stall.md) confirmed it later. | One run for each direction, and one of `--bidir` that opens through one gateway. |
| A reload refused the key file that `pumice key retire` had just written. | A product bug, from the code: one restarted gateway had a resumed endpoint's newest heartbeat, while a peer had an older one and had not reported it yet. | `--endpoint-count` must be met at every gateway. |
| A health log line was missing. | Another thread writes the log. | Wait for the line. |
| A port was in use after its socket was dropped. | A child of a parallel test holds every descriptor between `fork` and `exec`. | Wait until `ss` shows no socket. |
| An aborted stream reported a denial in place of an RST. | The denial of a repeated final ACK can arrive first. Both are explicit resets. | The test accepts either. |
| Lab runs violated P4 and the deadline of P5, by up to 5 s. | They shared their cores with compilers and with each other. P1 to P3 and P6 held. | `CoreReservation`: four cores for each run, or one run at a time. The bounds are unchanged. |

The last cause remains on a machine that other programs keep busy. With priority on two cores, the longest recovery was 1.15 s
in `every-fault`, 1.07 s in `random-faults` and 0.64 s in `smoke`, against the bound of 2 s.

A machine on which tools were installed by hand hides a missing install step. `.ci/run` was therefore also run in an overlay of the root file system,
with every package outside the base image, the BPF toolchain and cargo's registry removed.

## Second reading

By a reader that did not make the changes, from their descriptions above.

| change | verdict |
|---|---|
| one refusal is allowed for each denied session | Accepted. P3 and the full pool are still checked, and the refusal is explicit. It shows a real limit: a repeated SYN can hold a second port for a round trip. |
| `iperf3` runs once in each direction | Accepted with a reservation. Both directions still cross every kill, but the stall of `--bidir` was explained by inference, not by a capture. |
| an abort may be reported as a denial | Accepted. Either is an error that names a cause, and never a clean end of stream. |

## A dropped socket that another test's child keeps open

`client_may_reuse_its_port_after_a_reboot_and_for_two_addresses` failed once in a full run: its own `connect` gave EADDRNOTAVAIL, before any packet. It passed 48 times alone.
The likely cause is a child of a concurrent test, which holds every descriptor between `fork` and `exec`. The test now waits until the kernel has no socket on the port.

## A reset that overtook a FIN

`library_backend_matches_linux` failed once under load: after a shutdown and a reset, the peer read a reset and not the end of the stream. The first guess, that pacing held the FIN, was wrong, since so small a flow is not paced.
The script, like the proxy, resets only when nothing is unacknowledged. Linux counts a FIN in that, and `get_unacknowledged_length` did not, so a denial could pass the FIN on its way. It now counts it.

## At a load average of 100

Three tests failed once each at `4939075`, beside builds, fuzzers and the simulator.

| test | cause | change |
|---|---|---|
| `outside_agent_looks_up_its_seeds_only_after_its_gateways_fail` | A late answer left a gateway suspected, which permits lookups until the next list refresh, 3 min later. With a paused gateway, 5 of 20 runs failed so. | The test now pauses each gateway, and refreshes every second. All 20 runs pass. |
| `gateway_that_missed_a_rotation_is_not_ready_until_it_has_the_key` | It asked for the status before the admin socket existed. | It waits for that socket. |
| `trunk_carries_a_run_between_hosts_in_fewer_datagrams_than_frames` | It counted 109 stalls for the burst's 101, on two cores that it shared with that load. Not traced. | None: [lab tests need about one core](../docs/development/testing.md#continuous-integration). |

At `c2fbd64`, `drained_backend_keeps_its_flows_and_gets_no_new_ones` failed once beside a release build and the simulator: a connection was refused as overloaded. The test allows no refusal, and is unchanged.

## Those two again

- **`drained_backend_keeps_its_flows_and_gets_no_new_ones`** took two guesses. The first led to [a real fault](bugs/one-pause-starts-the-connect-limit.md), but was wrong: the test has two handshakes in flight, and that limit is at least 16. It failed again at `732fc14`, at a load average of about 50, with both openers refused.
  `source_affinity_keeps_each_source_on_one_backend` then failed alike, and a log showed [a part of the cause](bugs/syn-pause-outlasts-the-next-syn.md), and a fuller log [the rest](bugs/answered-syn-counts-as-a-timeout.md).
- **`trunk_carries_a_run_between_hosts_in_fewer_datagrams_than_frames`** counted the stalls of the whole run. On one core beside 25 busy loops, 4 of 9 runs had 10 to 21 more before the fault, when only first exchanges run: a late answer moves a flow, which counts as a stall.
  The test now requires exactly 101 from the burst on, and that the total agrees with the timeline. One of those 9 runs still failed, with 82, on its 28th of a core.

`client_may_reuse_its_port_after_a_reboot_and_for_two_addresses` passed 36 of 36 runs beside a test that forks, at a load average of about 40.

`late_final_ack_reconnects_to_a_server_that_has_sent_an_idle_timeout_message` failed twice under load, and was not traced. Besides the two causes that its bug's file names, its set-up did not wait for SIGSTOP to take effect, so the handshake could complete at once. It waits now.

`library_backend_delivers_to_late_readers` hung once in four full runs, because [other tests' forks stalled its endpoints](bugs/forks-stall-the-endpoints-of-tests.md).

`wrong_key_file` failed once under load, with a correct `silent_gateway` for the gateway that it had killed. That stays a member for 2.5 to 6.2 s, and is listed if it has sent a summary, for which it usually ran too briefly.
With a pause of 1.5 to 2.6 s before the kill, 1 of 8 runs failed so. The test now starts the gateway with the other secret once the killed one has left, and passed 8 of 8 with those pauses.

## A packet in the datagram of a resent query

`damaged_datagrams_have_the_same_result_as_without_the_program` failed once in a full run on a quiet machine, and 3 of 24 runs under load. Both gateways delivered the same packet, and only the datagram's `AUTHENTICATED` flag differed.
Earlier damaged datagrams name unknown sessions, and the scripted backend answers no `Query`, so the worker resends those on a timer. A print of each signed datagram's frame types showed `Packet, Packet, Query` before all three failures: a resend fell into the same turn as the packet.

The gateway is right, since the flag belongs to the `Query`. The fixture now hides that flag from an unsigned frame only if a signed frame shares its datagram, so a packet that is signed for no reason still fails the comparison. 48 of 48 runs then passed at the same load.

## A stop signal that had not taken effect

`copies_of_a_syn_need_no_replay_on_a_host_without_timestamps` failed once in a full run at a load average of about 90: its connect completed before three SYNs were sent, although the test had stopped the agent that answers them.
`kill` only queues SIGSTOP for one thread, and the others run until that one has been scheduled. One test already polled `/proc` for that reason, and over twenty other stops had the same race. `send_signal` now waits with `waitid` until the whole process has stopped.
`child_has_stopped_when_its_stop_signal_returns` shows the race. That it caused this failure is inferred, since a stopped agent cannot answer.

## An echo that a gateway relayed

`bird_announces_the_address_while_a_gateway_is_ready` failed once in a full run on a quiet machine: a flow had echoed, but the gateway of both its directions did not list it. It then passed over 400 times in a process of its own, also with that process stopped for up to 0.4 s at a time.
The first guesses, a coarse idle time and a scan that skips entries, were refuted by reading. Beside other copies of the test program, the same check failed once in `flows_survive_a_full_rehash_and_a_withdrawn_next_hop`, with the gateway's counters printed: 215 queries had timed out, and it had relayed 369 datagrams.

The backend runs in the test's process. While that is stalled it answers no query, so the gateway rightly relays to a peer that has the flow, and caches nothing. That stall is inferred for both failures, and no counters exist for the first.

My first change repeated the echoes after any relay. A second reader found it weaker, since a gateway that relays for a fault of its own would pass. As that reader proposed, `check_flows` now repeats them, at most twice, only if a thread of its own has measured a stall of 300 ms.
The reader also noted that a gateway can go on relaying for 2 s after a stall, so the repeat waits that long first.
The assertions are the same, and their message has the gateway's status. Whether this ends the failures is not known.

## A reset before the late write

`torn_slot_resets_only_its_own_flow` failed once at a load average above 100: the client's socket was already reset when it wrote. By reading, its delayed ACK of the last exchange reached the restarted agent, which rightly denied it.
The test now waits for both send queues to empty before the kill. Its assertions are the same.

## A port that a fork still held

`delayed_reset_outlives_a_restart_after_its_port_is_reused` failed once on a loaded machine, with `EADDRINUSE` from the `bind` that follows the close. A child of another test holds every descriptor between its `fork` and its `exec`; that cause is inferred.
The test now repeats the `bind` until it succeeds.

## A long uplink queue (open)

`downloads_queue_little_ahead_of_heartbeats_and_other_flows` failed once, with 304,486 queued bytes against its limit of 250,000, while other work kept the load average near 60. It then passed 40 of 40 runs at a load of 70.
The endpoint reads its queue only between turns, so the first turn after a stall may send the whole window of all 16 downloads. That was not verified, and the test is unchanged.

## A test that needed root

A run of all tests as `nobody` on two cores failed `endpoint_arguments_that_can_never_work_exit_with_2`. Its last case used the default state file in `/run/pumice`, so the agent exited with 1 before it checked its inner addresses. That case now names a state file of its own.

## A rebooted lwIP client that reset its own handshake

`lwip_connection_survives` failed once with XDP at a load average of 70: `serve` logged a reset of the first boot's flow, and 1 ms later one of the second boot's handshake. It then passed 30 of 30 runs, and as many with `cecdd6e`.
The first boot was killed before its delayed ACK, so the greeting was resent. lwIP answers both that and the challenge ACK with an RST, and the second RST has exactly the sequence number that the new handshake expects.
For a while the test accepted a reset, for a cause that was only inferred. The client now has an option that holds two segments, as a link's delay would, and captures at its device show the same against Linux's TCP, with no Pumice and no NAT, as against `serve`:

| from | segment | Linux, ms | Pumice, ms |
|---|---|---|---|
| client | SYN 6509 | 0.0 | 0.0 |
| server | challenge ACK of 6510 | 0.1 | 0.6 |
| server | the resent greeting | 383.6 | 28.8 |
| client | RST 6510, and SYN | 383.8 | 29.5 |
| server | SYN-ACK | 384.0 | 31.0 |
| client | RST 6510 for the greeting, SYN, and the ACK of that SYN-ACK | 384.1 | 31.3 |
| server | RST | 384.2 | 31.6 |

So it is a limit of TCP, which `second_reset_of_a_rebooted_lwip_client_ends_its_own_connection_as_on_linux` forces for both servers. `lwip_client_that_reboots_before_its_delayed_ack_is_served` forces the unacknowledged greeting, lets only the first RST pass, and requires a whole session.

## A gateway that was ready for one second

`local_resolver_on_the_inner_address_needs_a_known_gateway` failed in CI while its fixture started the first gateway, so any test of `plain` could have failed there. The log shows the cause.
A gateway that hears none of its configured peers and no endpoint is ready 2 s after its start, and isolated after 3 s. The fixture polled the status for `Ready`, missed that second, and started the second gateway only afterwards.
It now also accepts the logged isolation. No assertion changed. A further wait until both gateways are ready failed 55 tests: the fixture's third configured peer never starts, so both stay the last resort until a backend registers.

## SIGSTOP is asynchronous

`overdue_handshake_releases_a_server_that_does_not_respond_to_a_later_connection` failed once in three CI runs, and in none of 150 runs alone. It stops `serve` so that no SYN-ACK can arrive while a client sends its SYN.
But `kill` only wakes one thread, and the others run until that one has a core. The handshake can then complete, and the test waits for a reset that is not due. That cause is inferred from the code.
`Process::send_signal` now returns from a SIGSTOP only when every thread has stopped, which holds for every test that pauses a process.

## Another test's health check

`test_of_an_unhealthy_servers_listener_has_a_proxy_header` failed once at a load average of 150. Its server accepted an empty connection with an orderly close, although its own `serve` had not yet logged a failed check and sends a header on every connection.
That is what a TCP health check looks like. Several tests close a listener while their `serve` keeps checking its port, which the kernel can then give to another test. That cause is inferred. Each test server now has a loopback address of its own.

## A live gateway was silent for 100 ms

`power_loss_is_detected_by_bfd_and_not_by_the_hold_timer` failed once at a load average of 180, while labs with XDP started and stopped on the same machine. The watchdog of a surviving gateway logged 100 ms of silence, and withdrew it. The samplers saw no core pause for 40 ms, so the test did not start again.
**The cause is not found.** 48 further runs, twelve at a time at a load average of 100 to 130, all passed. The test is unchanged.

The standby thread covers only a primary thread that is late between turns. If the primary one blocks within a turn, in a page fault or in its send, it holds the lock that both need. That would fit, but no trace shows it.
