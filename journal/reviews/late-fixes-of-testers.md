# Review of the fixes that testers made

An independent model tester read these fixes, and ran a release build of `0400e0a6` in network namespaces, with one or two gateways. Each case ran once unless a count is given. No test of the repository was run or added.
No run lost, repeated or misdelivered a byte because of a fix. Two fixes have side effects, which are open and have since got expected-failure tests: [a late reset](../bugs/fenced-successors-flows-wait-for-their-reset.md) and [a copied log](../bugs/copied-flow-log-hides-a-power-loss.md).

## What was tried

| fix | case | result |
|---|---|---|
| `94b445c6`, deferred jumps | All gateways restart, a new host's clock is a day ahead, and an unanswered predecessor is heard before its successor. | The predecessor is fenced and 10 of 10 flows continue, with one gateway and with two. Version 0.4.0 fences the successor. |
| | The gateways' clocks are unset, and so is that of a backend's replacement. | The replacement wins. |
| `94b445c6`, uptimes without a lease | After a jump, the predecessor takes over from a dead successor, and a third process starts. | The third wins. |
| | The same, but the successor was only paused. | [Its flows miss their reset](#a-fenced-successors-flows-wait-for-their-reset). |
| `214009b8`, service tag | Four restarts swap two services' ports, with XDP. | 15,855 datagrams reached the right service, and none the wrong one. |
| `c582c151`, handshake's duration | A cookie server at 700 ms aborts on each request. The agent restarts three times, or returns to 0.4.0 and is upgraded again. | It read each of 10 requests once. If the agent stays at 0.4.0, it reads each twice, as with that release. |
| `751b47c8`, searches | Bursts of 250 and 600 packets with changed ids, two backends' ids on one new tuple, packets of 8,000 bytes, and a paused third backend | All 10,500 arrived once at the right backend, with and without XDP. Resident memory did not grow. It was not checked that any search reached 256 packets. |
| `c0fa35a0`, `0fe356f3` | Both gateways restart, and 200 idle proxy flows send data and a FIN at once: with XDP, with 10% loss, and with both. | All 1,800 streams were echoed whole. The slowest round took 2.2 s, with loss. The program itself recovered only about a tenth of the misses. |
| `73578b5c`, the writer's marker | A dead gateway's flow log is copied. | Right with `cp -a`, and [wrong with `cp -r`](#a-copy-without-modification-times-hides-a-power-loss). |
| `ee461892`, a gateway's wait | Only read. | It changes only a log line and a problem's text. |

By the code, searches still share one budget of bytes, a backend drops every tag but that of the port's service, and TCP's backoff changes only the time of a resend.
Not tried: a backup that does not let its packet pass, a restart during a distant handshake, and a real power loss.

## A fenced successor's flows wait for their reset

No gateway has answered a process when its successor starts and takes 10 plain flows. The cluster time jumps by a day. The successor is paused for 11 s, and the older process is heard and accepted meanwhile.

| build | winner | the successor's flows |
|---|---|---|
| `0400e0a6`, 3 runs | the older process | Stalled. The run that waited saw their resets 106 s after the pause. |
| The same with the lease's condition back in `read_time_for_receiver`, 2 runs | the older process | reset at their next segment |
| 0.4.0, 2 runs | the older process | reset at their next segment |
| `0400e0a6` without the jump | the successor | They continue. |

The [guarantees](../../docs/guarantees.md#two-processes-with-one-identity) let either process win here, but the late reset is new.
By the code, the older process gets no jump in its challenges, so it is accepted as a predecessor, and the successor's flows wait as for a paused process. The acceptance then carries the whole cluster time, which raises and fixes its epoch above the successor's.
A fix to try: give that acceptance the same limited time as the challenges. The successor would then win, as without a jump. Restoring the condition would bring back a wrong winner after a gateway's pause, which is worse.

## A copy without modification times hides a power loss

A real gateway's log was dated two days back and given another boot id. After `cp -r`, `flow-log` answered `held` without a warning for 1 and 120 minutes after the last record, in 2 of 2 runs. After `cp -a`, both were `possibly held`.
`find_unmarked_loss` limits a file's time to an hour after the time in its name, to tolerate such a copy. The marker's time has no such limit, so the uncertain period begins 5 minutes before the copy. With only the marker's time kept, the answer for 120 minutes was right again.
The manual says to keep the times, and 0.4.0 answers `held` too. A start time in the marker's name would remove the dependency.

## Changed tests and golden items

| item | verdict |
|---|---|
| The tagged line of type 152 | Right. The tag 0x50 has left `reply_seconds`, and turns the token's last byte from 0x38 to 0x68. No line of 0.4.0 has changed. |
| `flow-slot.bin` | Right. Only the length, the two new bytes and the checksum differ. No release has the former file. |
| `cluster-slot.bin`, `retired-secret-marker.txt` | New. Each is both generated and read by its test. |
| `assert_restored_flow_withholds_its_reset`, `assert_distant_server_gets_one_copy`, `only_one_side_accepts_*` | As strict: the same steps and assertions, with helpers. |
| `revoked_backend_serves_after_the_loss_of_every_disk_*`, `new_flow_takes_a_silent_hosts_tuple_*` | Right for a limit, whose [proof](../lost-state-proofs.md#every-disk-is-lost-and-every-copy-is-silent) holds. The passing cases keep their assertions, and the first also checks that the copy ends the service. |
| Two tests of `flow_log::power_loss` | Their assertions are unchanged. But a marker that is newer than its files was also the case of a copy, which they no longer cover: see above. |
| `retries_on_a_full_disk_leave_no_empty_files` | Stricter about empty logs. It no longer counts the writer's markers, which `start_marks_a_loss_by_the_former_writers_setting` checks. |
| `endpoint_directory/tests.rs` | Only a new argument, with the former behaviour. |
