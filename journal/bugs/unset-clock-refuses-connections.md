# A gateway with an unset clock refused connections after its first lease

**Found by** seed 650046583, in which two connects were refused with "nothing listens" although one of five backends listened. Two more were refused with "no backend", which the simulator does not check.

**Root cause.** Such a gateway [registers no new process](../epochs.md#what-remains) in its first lease. That is the same lease in which it refuses nothing, so at its end the gateway took an empty directory for complete.
The backends then registered with nonces that were almost a lease old, which made them overdue at once. The search for a listener skipped them, and the gateway had not yet listed them as overdue.

**Fix.** The time without refusals lasts for a lease after the last heartbeat that got no verdict.

**Cost.** A new cluster whose gateway has an unset clock refuses connects to a service without backends up to one lease later.

Test: `gateway_with_an_unset_clock_refuses_no_connect_before_its_first_backend_registers`.
