# `--close-over` stopped at an agent's restart

**Found by** an independent model tester. A TUN agent restarted while its weight file had 0. With a period of 6 s, 49 or 50 of 60 connections were still open 20 s later.

**Cause.** A weight is also 0 before the first health check ends, and while the first read of the weight file blocks. The agent inferred those states from a first value of 0, and only a changed value ended the inference. A real 0 never changes.

**Fix.** `OfferState::is_provisional` says whether a source lacks its first result. `Health::Unknown` alone, which the tester suggested, would have reset every connection after a restart on a hung file system. The period starts again at the restart, since the state file does not have its start.
`serve` needs no change: its connections end with its process.

The tester's script now has 60 of 60 reset, in one run with a health check and one without.

Tests: `restarted_agent_closes_over_the_period_at_weight_0`. `flows_continue_after_a_restart_while_the_weight_file_cannot_be_read` now has `--close-over`.
