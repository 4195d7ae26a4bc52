# The peer of a socket that was aborted while its agent started was never reset

**Found by** an independent model tester, who traced a single failure of `peer_of_a_socket_that_was_aborted_during_a_restart_is_reset`. That test did not fail again when run alone, and neither late ACKs nor paused gateways caused a failure.
The failed run had shared its process with other tests, whose forks can delay a socket's close. So 300 sockets were aborted 0.5 ms apart while their agent started. In each of 8 runs, 1 to 23 plain clients were not reset.

**Cause.** Those sockets ended after the agent had opened the device, and before it listed them. Their RST was read before the agent had registered, and was dropped.
The restored flow had no sequence numbers, so a trace showed repeats with the sequence number 0, and no probe. That the test's failure had this cause is an inference: no gateway had counted an answer from its client.

**Fix.** A restored flow without sequence numbers takes them from its socket's RST. All 300 clients were then reset, in 3 of 3 runs.

**Test.** `reset_is_repeated_if_it_is_the_first_segment_of_a_restored_socket`.
