# A process whose clock was set back resets its predecessor's flows late

**Found by** an independent model tester, in simulator seed 319009262. It was not run on real processes.

A backend restarted with its wall clock a day back. Eight days later a device sent on a flow of the predecessor, and timed out instead of being reset.

**Cause.** By then the predecessor's counter lay between the backend's first loss of a gateway and its present time. So it [deferred to a possible successor](old-process-raises-its-counter.md) for `user_timeout`.

**Fix.** The gateway says that the order is known if it would have heard of a successor: it has run since the time that the rival's counter names, [no member has a rival](old-process-raises-its-counter.md), no peer is missing,
and none has changed for 120 s. The last condition covers a successor that reached only a gateway that has just drained.

Ending the backend's absence after a fixed time was rejected. A successor may start at any time during a partition, and its live flows matter more than this reset.

**What remains.** Seeds 811004235 and 811022255 (2 of 40,000) fail with and without the fix: the backend returns from a long absence to a new gateway. It and the gateway then have the inputs of
`old_process_that_resumes_at_a_cold_gateway_resets_no_flow_of_its_successor`, where a raise resets a live flow. A missing peer likewise may be serving a successor behind a partition. The reset waits in both cases.

Seeds 200008047, 210100521, 210129372, 210143291, 220011016, 220039697, 230003181, 731002331 and 732009006 fail in the same way. So did 220008306 and 732010948 before the fix.

**A fix that is left to try.** The flow's other end does have different inputs in the two cases. A predecessor's flow is older than the denying process, and a successor's is younger. `Unreachable` could carry that process's uptime, and the sender could
reset its own flow if that is older by more than the clocks' drift. This was not built. A flow keeps no start time and has no spare byte within its 512, and a suspended VM understates its uptime, so that a live flow could be reset.

Tests: `process_whose_clock_was_set_back_resets_its_predecessors_flows`, the regression seed, and `known_issue_process_whose_clock_was_set_back_resets_its_predecessors_flows_without_a_peer` and `..._at_a_new_gateway`.
