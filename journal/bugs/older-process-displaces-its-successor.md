# An older process displaced its successor

**Found by** seed 29097, in the first 60,000 seeds that let the old process of a `move` keep running. A flow of the new process was reset, with no partition and no clock step.

**Root cause.** A gateway [dates a process](../directory.md#which-process-is-younger) by an interval: its heartbeat left between the issue of the nonce and now. Registration
echoes a fresh nonce, so the interval is a round trip wide. But each heartbeat *replaced* the interval, and a routine one echoes a nonce that is a period old. The successor
had started 532 ms after the old process, so their intervals then overlapped, and the counters decided. The old process had raised its counter while a
pause of the gateway had let both leases lapse. It won, denied the successor's sessions, and the successor was told that it was fenced.

**Fix.** The gateway keeps the intersection of a process's intervals. A process that is told *fenced* repeats its heartbeat at once, so that a stale nonce does not decide against it either.

Test: `routine_heartbeat_does_not_make_its_process_look_older`.

**Not fixed here, but [later](old-process-raises-its-counter.md).** A gateway that hears the old process *before* the new one must take it for the holder. The docs blamed only partitions, but
a gateway that has just started does the same (seeds 11958 and 13466). It sees a record with a higher counter, tells the old process to raise its own, and believes the next denial. From there
this looks exactly like a successor whose clock was set back, for which P5 needs the raise: see [the model check](../model-check.md).

**A second way** (seed 34208352). The old process had raised its counter, and its heartbeat then took 1.1 s. That interval overlapped the successor's, although the gateway had dated the old process exactly
before it was displaced. An entry now keeps its predecessor's interval. Test: `displaced_process_does_not_return_by_a_delayed_heartbeat_with_a_raised_counter`.

**A third way** (the independent check, seed 6). A gateway that had fenced the old process was paused for 4.7 s. When it resumed, the successor's lease had lapsed, and the old process's heartbeat was 2 ms ahead.
It was served, and denied two live flows. A clone could do the same. A lapsed lease says as much about the gateway as about the endpoint, so a process that would lose now replaces a lapsed one only
after four unanswered challenges, as in a move. Test: `gateway_that_resumes_after_a_lease_does_not_serve_the_process_that_it_had_fenced`.

**A fourth way** (seeds 40871345 and 40788335, the only losses of a flow in two million). The old process's *first* valid heartbeat was late, so the counters decided, and the gateway listed the live successor as former.
The successor won its entry back, but the list had gone to a peer, which reset its flows without asking anyone. The counters may still decide who is served, since that can be undone. An incarnation now
becomes former only if the start intervals are disjoint. Test: `late_first_heartbeat_of_a_dead_predecessor_resets_no_flow_of_its_successor`.
