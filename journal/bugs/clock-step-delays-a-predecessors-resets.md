# A process whose clock was set back resets its predecessor's flows late

**Open. Found by** an independent model tester, in simulator seed 319009262. It was not run on real processes.

A backend restarted with its wall clock a day back. Eight days later a device sent on a flow of the predecessor, and timed out instead of being reset.

**Cause.** By then the predecessor's counter lay between the backend's first loss of a gateway and its present time. So it [deferred to a possible successor](old-process-raises-its-counter.md) for `user_timeout`.

No fix was tried. The wall clocks are the only evidence of the order, and raising the counter at once would reset a true successor's live flows.

Test: `known_issue_process_whose_clock_was_set_back_resets_its_predecessors_flows`.
