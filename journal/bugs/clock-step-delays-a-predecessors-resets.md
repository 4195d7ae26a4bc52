# A process whose clock was set back resets its predecessor's flows late

**Found by** an independent model tester, in simulator seed 319009262. It was not run on real processes.

A backend restarted with its wall clock a day back. Eight days later a device sent on a flow of the predecessor, and timed out instead of being reset.

**Cause.** By then the predecessor's counter lay between the backend's first loss of a gateway and its present time. So it [deferred to a possible successor](old-process-raises-its-counter.md) for `user_timeout`.

**Fix.** The gateway says that the order is known if it would have heard of a successor: it has run since the time that the rival's counter names, [no member has a rival](old-process-raises-its-counter.md), no peer is missing,
and none has changed for 120 s. The last condition covers a successor that reached only a gateway that has just drained.

Ending the backend's absence after a fixed time was rejected. A successor may start at any time during a partition, and its live flows matter more than this reset.

**What that left.** Seeds 811004235 and 811022255 (2 of 40,000) fail with and without the fix: the backend returns from a long absence to a new gateway. It and the gateway then have the inputs of
`old_process_that_resumes_at_a_cold_gateway_resets_no_flow_of_its_successor`, where a raise resets a live flow. A missing peer likewise may be serving a successor behind a partition. The reset waits in both cases.

Seeds 200008047, 210100521, 210129372, 210143291, 220011016, 220039697, 230003181, 731002331 and 732009006 fail in the same way. So did 220008306 and 732010948 before the fix.

**Second fix.** The flow's other end does have different inputs in the two cases. [Gateways' clocks and the sender's idle time](wall-clocks-misorder-processes.md) now separate them, unless those clocks differ or the flow has been idle for very long, as in most of these seeds.

Tests: `process_whose_clock_was_set_back_resets_its_predecessors_flows`, `..._without_a_peer`, `..._at_a_new_gateway`, the regression seed, and `known_issue_process_whose_clock_was_set_back_resets_flows_if_the_gateways_clocks_differ_too`.
