# A TUN agent's restart during a gateway's pause repeated requests

**Found by** an independent model tester, in the fix for [late copies](late-copy-of-first-bytes-repeats-a-request.md).

**How it showed.** In that bug's case, with a pause of 1.8 s, the agent was killed and restarted 0.8 s into the pause. The server read 22, 24 and 54 of 400 requests twice, and none without the restart.

**Cause.** The state file has no deadline. The successor sent the request again and closed the connection, while its predecessor's copy was still in the paused gateway.

**Fix.** For a restored outbound flow whose server has not answered, the successor assumes a copy with the longest lifetime. It withholds the RST and the last ACK until then, and delays no resend. The three cases now repeat 0 of 400.

**Cost.** Within 10 s of a restart, such a flow's server sees its end late, and its port is not reused. That includes a connection on which neither end has sent anything.

**A flow that was just answered** was saved as established, although a later copy could still live. That takes a lost or late ACK, a delay and a restart within one lifetime, and was shown only in the simulator. Assuming a copy for every restored flow would delay all their resets by 10 s.
The slot now has the deadline of a repeated copy, and is written before that copy leaves. Version 0.4.0 ignores the field. It costs one write for each repeated copy.
A first copy is not saved, since a protocol whose server speaks first would pay a write for every connection. A successor that sends those bytes within 10 s of its start assumes the longest lifetime instead.

**Tests.** `restarted_agent_withholds_the_reset_of_an_unanswered_flow`, `restarted_tun_agent_resets_an_unanswered_flow_before_it_stops`, `restarted_agent_withholds_the_reset_of_a_flow_that_was_just_answered` and `flow_slot_with_a_replay_deadline_is_restored`. No test of real processes covers the answered flow.
