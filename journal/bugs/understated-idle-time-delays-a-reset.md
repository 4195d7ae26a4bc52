# An understated idle time delays a lost flow's reset

**Found by** an independent model tester, as a regression of [the ordering by uptime](wall-clocks-misorder-processes.md). **Open.**

**How it showed.** A backend crashed and restarted, the only gateway restarted, and so did the device's TUN agent. The lost flow had no reset 20 s after its next segment, in both runs.
It had one at once if the agent kept running, and in the build before the ordering. A device that sleeps has the same effect in the simulator.

**Cause.** No gateway remembers the flow's incarnation, and the denying process has been out of contact. So while a gateway is missing or new, the gateway asks when the sender last heard its peer.
A restarted agent counts from its restart, and a monotonic clock omits a sleep. The peer then seems to have run after the denying process's absence, as a successor would have.
The flow waits until the membership has been unchanged and complete for 120 s, or for `user_timeout`.

**Why it is kept.** Such a sender gives the same answer if its peer is a live successor with a slow wall clock. A reset would break that flow, as `successor_whose_clock_is_behind_displaces_a_leased_old_process` did
[before the query existed](wall-clocks-misorder-processes.md). That bug is worse, so the query stays.

**Fixes that are left to try.** Neither was built, and neither covers a VM's suspension.

- A TUN agent could take the idle time of a restored flow from the kernel's `tcpi_last_ack_recv`. The flow has no spare byte for it, and its `last_receive_time` also schedules keepalives and timeouts.
- An agent could add the time that its host has slept, from `CLOCK_BOOTTIME`. It would need that sum for the moment of each flow's last segment.

Test: `known_issue_sleeping_device_is_reset_at_a_gateway_that_forgot_its_backend`.
