# A restart reset an idle flow that had lost its tracking entry

**Found by** an independent model tester, as the rest of [an earlier fix](lost-tracking-entry-resets-a-flow.md). The running agent kept a container's idle flow without its entry, and its successor reset it, however much later it started.

**Cause.** The successor found a slot, and neither socket nor entry, as after an abort while no agent ran. Its request for the sequence numbers would also have drawn the host's RST.

**Fix.** A check that keeps such a flow marks its slot, and a check that finds the entry again removes the mark. A successor keeps a marked flow, and sends the host nothing for it.
Linux removes masqueraded entries with the device or its address, so idle flows are also checked 0.2 s after a repair.

**Rejected.** Marking every translated flow would cover a loss while no agent runs. But the peers of all containers' sockets that end in that time would then wait for a keepalive, two hours by default.
Recreating the entry from a saved tuple would undo an administrator's flush, and bypass the firewall rules that the flush was to apply.

**Cost.** One trailing byte in the slot, and one write when an entry goes or returns. A restart no longer resets the peer of a marked flow whose socket is gone.

**Tests.** `idle_flow_without_its_nat_entry_outlives_a_restart` and `idle_flow_outlives_a_loss_of_its_nat_entry_while_no_agent_runs`.

The slot now [records every translated socket](../tun-socket-evidence.md), which also covers a loss while no agent runs.
