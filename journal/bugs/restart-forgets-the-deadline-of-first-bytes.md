# A TUN agent's restart during a gateway's pause repeated requests

**Found by** an independent model tester, in the fix for [late copies](late-copy-of-first-bytes-repeats-a-request.md).

**How it showed.** In that bug's case, with a pause of 1.8 s, the agent was killed and restarted 0.8 s into the pause. The server read 22, 24 and 54 of 400 requests twice, and none without the restart.

**Cause.** The state file has no deadline. The successor sent the request again and closed the connection, while its predecessor's copy was still in the paused gateway.

**Fix.** For a restored outbound flow whose server has not answered, the successor assumes a copy with the longest lifetime. It withholds the RST and the last ACK until then, and delays no resend. The three cases now repeat 0 of 400.

**Cost.** Within 10 s of a restart, such a flow's server sees its end late, and its port is not reused. That includes a connection on which neither end has sent anything.

**What remains.** A flow whose server has acknowledged an earlier copy is saved as established, although a later copy may still live. That takes a lost or late ACK, a delay and a restart within one lifetime, and was shown only in the simulator.
Assuming a copy for every restored flow would delay all their resets by 10 s. Saving the deadline needs a field in the slot and a write before each repeated copy, and was not built.

**Tests.** `restarted_agent_withholds_the_reset_of_an_unanswered_flow`, `restarted_tun_agent_resets_an_unanswered_flow_before_it_stops`, and the expected failure `restarted_agent_withholds_the_reset_of_a_flow_that_was_just_answered`.
