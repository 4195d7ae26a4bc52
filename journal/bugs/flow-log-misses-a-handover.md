# The flow log named the wrong backend after a handover

**Found by** an independent model tester. Two `serve` backends used SYN cookies, and the server of one stopped. For 21 to 42 of 200 connections, `flow-log` named only the backend that never served them.

**Cause.** An opening is logged at the SYN-ACK, and the backend that takes over a cookie's client sends none.

**Fix.** `hand_over_client` logs `opened` for the new backend and `reset` for the former one. With only the first record, both would be `held`, since the flows of different acceptors do not end each other.
A blocked log keeps both records for its retry. Refusing the handover instead would reset a client that is already established. For the same reason, a slow log does not delay the frame, so a kill can then lose these records.

**Test.** `handover_is_logged_as_the_end_at_one_backend_and_the_opening_at_the_next`.
