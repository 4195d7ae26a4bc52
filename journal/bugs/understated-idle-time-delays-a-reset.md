# An understated idle time delays a lost flow's reset

**Found by** an independent model tester, as a regression of [the ordering by uptime](wall-clocks-misorder-processes.md). **Partly fixed.**

**How it showed.** A backend crashed and restarted, the only gateway restarted, and so did the device's TUN agent. The lost flow had no reset 20 s after its next segment, in both runs.
It had one at once if the agent kept running, and in the build before the ordering. A device that sleeps has the same effect in the simulator.

**Cause.** No gateway remembers the flow's incarnation, and the denying process has been out of contact. So while a gateway is missing or new, the gateway asks when the sender last heard its peer.
A restarted agent counts from its restart, and a monotonic clock omits a sleep. The peer then seems to have run after the denying process's absence, as a successor would have.
The flow waits until the membership has been unchanged and complete for 120 s, or for `user_timeout`.

**Why the query is kept.** Such a sender gives the same answer if its peer is a live successor with a slow wall clock. A reset would break that flow, as `successor_whose_clock_is_behind_displaces_a_leased_old_process` did
[before the query existed](wall-clocks-misorder-processes.md). That bug is worse, so the query stays.

**Fix.** The sender's answer now includes two times that its clock omits. Both are lower bounds, since a longer idle time could reset a successor's flow.

- A restarted TUN agent takes each flow's idle time from its socket: the lesser of `tcpi_last_ack_recv` and `tcpi_last_data_recv`.
- The library and the TUN agent compare `CLOCK_BOOTTIME` with `CLOCK_MONOTONIC` before they handle datagrams, and keep the last 64 sleeps. Each counts 2 s less than measured, since Linux may time it with a clock of whole seconds.

No timer uses either time. No host was really put to sleep: the detection is tested with a shifted baseline, and the answer in the simulator.

**Cost.** One more clock reading in each turn, which was not benchmarked, and 8 bytes for each restored flow.

**Tests.** `restarted_agent_reports_the_idle_time_of_a_lost_flow`, `sleeping_device_is_reset_at_a_gateway_that_forgot_its_backend`, `sleep_is_reported_once_and_never_overstated`,
and for what remains, `known_issue_suspended_vm_is_reset_at_a_gateway_that_forgot_its_backend`.

## Status

Fixed for a host that sleeps and for a restarted TUN agent's own sockets. A suspended VM stops both clocks, so it has the inputs of a sender whose peer is a live successor, and a step of its wall clock may be a correction; a reset would break that live flow.
A flow behind the host's NAT has no socket that the agent can read, and no fix was tried for it.

[Epochs](../epochs.md) have since replaced this mechanism, and closed what remained.
