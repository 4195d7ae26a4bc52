# A restarted agent repeated first bytes before a distant server could answer

**Found by** an independent model tester, while checking [the limit of cookie servers](cookie-server-that-aborts-reads-twice.md), which requires a lost or delayed packet.

**How it showed.** A server at a round trip of 700 ms used SYN cookies, and aborted on each request. Ten connections were idle while their TUN agent restarted, and sent their requests 3 s later. The server read all ten twice, although no packet was lost. Without the restart it read each once. Version 0.4.0 repeated all ten even then.

**Cause.** A copy lives for at least the duration of the handshake, which the state file did not have.

**Fix.** The flow's slot has that duration beside the deadline of a repeated copy. The server now reads each request once.
Assuming the longest handshake for every restored flow was not built: after each restart, lost first bytes would wait 3.25 s on any path.

**Cost.** Ten bytes in the slot of an outbound plain flow, and no further write. Version 0.4.0 ignores them.

**Open.** A flow that 0.4.0 has opened has no saved duration, so it behaves as in that version: `known_issue_upgraded_agent_does_not_repeat_first_bytes_before_a_distant_server_can_answer`.

**Tests.** `restarted_agent_does_not_repeat_first_bytes_before_a_distant_server_can_answer` differs from that one only in the saved value. `flow_slot_with_a_replay_deadline_is_restored` reads the golden slot.
