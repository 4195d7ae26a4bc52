# A successor with a slow wall clock passes for a suspended process

**Found by** seed 513000497, and repeated on real processes by an independent model tester.

**How it shows.** A paused backend is replaced at a cold gateway by a process whose wall clock is a day behind. The gateway restarts, and hears the old process 0.5 s before the successor.
The successor exits as fenced and its flow is reset, while the old process keeps the identity: 2 of 2 runs, and 1 of 1 with `e52f8e1`. With equal clocks the old process exits, and the flow continues.
In the seed, a new flow opens to the old process after the gateway has fenced the successor. The checker reports its first exchange as one with a peer that was gone. No flow's bytes reach the other process.

**Root cause.** No gateway knew the old process when the successor took its `rank`, so that rank is its wall-clock time, and the lower one.
`was_suspended_before` takes a process with the lower uptime and the lower rank for a resumed VM, once its rival has a lease.

**Fix.** [Gateways' clocks and the sender's idle time](wall-clocks-misorder-processes.md) show the order. On real processes the old process now exits and the flow continues, in 3 of 3 runs.

**What remains.** If the gateways' clocks differ too, these two executions give the last gateway the same heartbeats, and neither process has heard of the other:

1. A starts and is paused. B replaces it at a cold gateway, with a wall clock that is a day behind. B must win.
2. B starts, and its VM is suspended for a day with both clocks stopped. A replaces it at a cold gateway, runs, and is paused. Then B resumes. A must win.

| attempt at a refutation | why it fails |
|---|---|
| Let the lower uptime always win | The resumed VM of the second execution fences its replacement. |
| Let the process that has noticed a pause lose | A is paused in both. |
| Compare the gateways' clocks in the nonces that each process has seen | Each gateway process has a clock of its own. |
| Keep the order on the gateway's disk | The cold gateway may be a new machine. |

Tests: `successor_whose_clock_is_behind_displaces_a_leased_old_process`, `successor_displaces_an_old_process_that_a_cold_gateway_heard_first` with equal clocks,
and `known_issue_successor_whose_clock_is_behind_wins_if_the_gateways_clocks_differ_too`.

[Epochs](../epochs.md) have since replaced this mechanism, and closed what remained.
