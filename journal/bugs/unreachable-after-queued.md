# A flow slept through an `Unreachable` that followed `Queued`

**Found by** the simulator, in seed 2,000,690,056,829, after a change of the XDP model had moved that seed's timing.

**How it showed.** A device was reset 2 s after P5's deadline. Its backend had been dead for 4.5 s when a paused gateway resumed and answered its old segments, first with `Queued` and 50 ms later with `Unreachable`. The device next sent after 6.4 s.

**Cause.** `Queued` postpones a resend by twice the silence. An `Unreachable` from the flow's current gateway then moves the flow, but one from another gateway changed nothing, although that gateway had dropped the segment.

**Fix.** Once the wait is longer than the horizon, any `Unreachable` limits a postponement by `Queued` to the horizon, as the backoff would. Within the horizon it is still ignored, since it may be as old as a storm's queue. The cost is at most one earlier resend for each `Queued`.

**Tests.** `unreachable_after_queued_limits_the_wait_to_the_horizon`, and the seed in `queued_after_an_outage_leaves_the_backoff_short`, which fails without the fix.
