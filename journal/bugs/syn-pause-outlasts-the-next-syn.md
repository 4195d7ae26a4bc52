# One unanswered SYN made a gateway refuse the next

**Found by** [two intermittent tests](../flaky-tests.md#those-two-again), whose client was refused as overloaded with only two handshakes in flight.

**Cause.** On a busy machine, a few late answers shrink a backend's window below one request, after which the worker pauses for a multiple of each SYN's round trip. An unanswered SYN counts as a round trip of 2 s, so the pause was up to 4 s, and the next SYN reached its own limit of 4 s at an idle backend.

Running the test alone never showed it, in over 200 runs. Three copies of the whole suite did, with a gateway that logged its refusals: a window of 0.19, nothing in flight, one SYN queued, and a pause of 3.44 s after a timeout.

**Fix.** A SYN's round trip and the pause after it take at most 3 s together.

Test: `syn_behind_an_unanswered_one_starts_before_it_is_refused`.

This was only a part of the cause: `drained_backend_keeps_its_flows_and_gets_no_new_ones` failed alike at `e323968`. The SYNs went unanswered because [another gateway had completed them](answered-syn-counts-as-a-timeout.md).
