# `Endpoint::close` succeeded after written data was lost

**Found by** an independent model tester. The backend of an idle connection restarted. The client's `write_all`, `flush`, `shutdown` and `Endpoint::close` all succeeded, and the server got nothing.

**Cause.** The stack counted a loss only if the stream was already dropped when it failed. For a stream that was still held, it assumed that a later call would return the error, and forgot the loss.

**Fix.** The loss stays on the socket until a read, write, `shutdown` or `wait_closed` has returned the failure. `close` counts those that remain, and those of removed sockets.
A reset that the program asked for does not count. The drop of a write half calls no function that clears the loss, since it can return nothing.

**Cost.** `close` visits every flow once. The check has left the path of each flush.

**Tests.** `close_fails_after_a_loss_that_no_call_has_returned`, and for the other direction `close_succeeds_after_a_returned_failure_and_after_a_deliberate_reset`.
