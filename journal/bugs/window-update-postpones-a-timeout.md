# A window update postponed the timeout of a blocked sender

**Found by** sweeps of fresh seeds: 732000485, 200031640, 813001316 and 814003387. It was not run on real processes.

Both ends had stopped reading, and one was killed. The other read again, and its flow had not failed at `user_timeout`, although none of its window probes was answered.

**Cause.** The wait for a window update [ends without a failure](window-update-ends-an-idle-flow.md). The transport's window probes shared that wait and ended with it. The next probe, which had backed off, began another `user_timeout`.

**Fix.** A wait that includes a probe of the transport ends the flow.

**Failed attempt.** Starting a whole `user_timeout` at the first such probe left seed 813001316 late by 61 ms, and in general by the probe's backoff.

**Cost.** A TUN flow whose `SO_KEEPALIVE` probe joins an unanswered window update fails `user_timeout` after the update, and not after the probe. Each sent segment takes one more comparison.

Tests: `window_update_does_not_postpone_the_timeout_of_a_window_probe`, and the four regression seeds.
