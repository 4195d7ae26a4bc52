# A stopping endpoint never sent a withheld RST

**Found by** an independent model tester, in the fix for [late copies](late-copy-of-first-bytes-repeats-a-request.md). Version 0.4.0 did not have it.

**How it showed.** Twenty outbound requests were lost for 25 s and then arrived. The TUN agent or `connect` was then stopped. The server got 8, 10, 10 and 16 of 20 resets, and kept the other connections for ever.

**Cause.** An RST waits for the deadline of a repeated copy, up to 10 s. A stopping endpoint waited only 3 s and the horizon for its resets.

**Fix.** That wait begins at the last such deadline. The RST leaves at the deadline itself, since the resend timer had sent it up to 1.9 s later. A lifetime is at most 10 s with any `user_timeout`, which bounds the exit. All 20 are now reset, in each of the four cases.

**A wrong first version** asked the transport for a resend at the deadline. The TUN agent then repeated the payload, which started another lifetime: the last RST left after 13.2 s, just before the exit. A packet capture showed it, and the simulator did not.

Sending the RST regardless would let the copy follow it. A gateway cannot drop the copy for the goodbye either, which is behind it in its queue.

**Cost.** Such an exit takes up to 10 s longer. After a drain of 30 s, the RSTs still precede the units' stop timeout of 45 s.

**Test.** `leaving_host_sends_its_withheld_reset`.
