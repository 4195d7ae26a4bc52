# A SYN-ACK that waited for the flow log inflated a plain client's retransmission timeout

**Found by** an independent model tester, on real processes. With a flow log sync of 2.5 s and repeated gateway restarts, an established plain flow stalled for over 40 s.

**Cause.** The held SYN-ACK echoed the timestamp of its SYN, so the client took the wait for the round trip. `ss` showed timeouts of 7.5 to 23 s on 40 such connections. Two losses of a first request then cost over 40 s.

**Fix.** A SYN-ACK that has been held for 1 s or more echoes 0, from which Linux takes no sample. All 40 connections then had no round-trip estimate, and so the timeout of 3 s that follows a repeated SYN. Other systems were not tested.

In three runs of 120 s each, two had such a stall before, and none after; the longest were then 6.9, 13.9 and 26.6 s. In one, a client got no greeting for 30 s after a handshake that was followed by three gateway restarts within 6 s. That was not traced.

**Test.** `long_deferred_syn_ack_gives_a_plain_client_no_round_trip_sample`.
