# A window update ended an idle flow, and a restart lost one

**Found by** an independent model tester. A server read a message while its idle device was offline for 140 s, and the flow was reset. And after a backend agent's restart and a gateway's death, uploads behind a zero window did not resume within 5 s.

**Causes.** The agent repeats a window update until it is confirmed, and that wait ended the flow at `user_timeout` like unanswered data. A restarted agent took the last window for the largest, so it recognized no update and repeated none.

**Fixes.** That wait now ends without a failure, since a blocked peer probes the window itself. Data replaces it with a wait of its own. A restored flow treats its first pure ACK as a window update.

**Cost.** One repeated ACK and one probe for such a flow. An update that the kernel sends while no agent runs is still lost, so the sender waits for its next window probe.

**Tests.** `unanswered_window_update_ends_no_idle_flow` and `first_window_of_a_restored_flow_is_repeated`.
