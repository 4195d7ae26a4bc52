# A SYN-ACK that waited for the flow log inflated a plain client's retransmission timeout

**Found by** an independent model tester, on real processes. With a flow log sync of 2.5 s and repeated gateway restarts, an established plain flow stalled for over 40 s.

**Cause.** The held SYN-ACK echoed the timestamp of its SYN, so the client took the wait for the round trip. `ss` showed timeouts of 7.5 to 23 s on 40 such connections. Two losses of a first request then cost over 40 s.

**Fix.** A SYN-ACK that has been held for 1 s or more echoes 0, from which Linux takes no sample. All 40 connections then had no round-trip estimate, and so the timeout of 3 s that follows a repeated SYN. Other systems were not tested.

In three runs of 120 s each, two had such a stall before, and none after; the longest were then 6.9, 13.9 and 26.6 s. In one, a client got no greeting for 30 s after a handshake that was followed by three gateway restarts within 6 s.

**That wait** is the backoff of the SYN-ACK, whose resends after 1, 3, 7, 15 and 31 s are the only cause for such a client to repeat its final ACK. With that sync and restarts in bursts of three, all of 8,252 clients got their greeting.
With 39 s between the bursts' starts the longest wait was 15.2 s. With 16 s it was 43.6 s: the client's capture showed resends missing, or their ACKs lost, at the times of restarts, and the greeting 13 ms after the last resend.
By reading, a restart loses the SYN-ACKs that wait for the log, and a new gateway's first slow sync blocks its worker for over 2 s, so that it discards its queue. Nothing was changed.

**Test.** `long_deferred_syn_ack_gives_a_plain_client_no_round_trip_sample`.
