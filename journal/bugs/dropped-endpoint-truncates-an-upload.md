# Dropping the library's last handle reset an upload that made progress

**Found by** an independent model tester. A program wrote 2.5 MB on a 128 kbit/s uplink, dropped the stream and the endpoint, and kept running. The peer got about 1.7 MB and a reset at 120 s.

**Cause.** The last drop closed the endpoint with `user_timeout` as its deadline.

**Fix.** That close extends its deadline while a flow has data to deliver. Each dropped stream already ends after `user_timeout` of silence or of a zero window.

**Cost.** The endpoint's task and socket live for as long as a peer keeps reading. The first fix had no deadline at all, which [caused a leak](dropped-endpoint-never-ends.md).

**Test.** `upload_continues_beyond_user_timeout_after_the_last_handle_is_dropped`. Its first version passed without the fix, because the receiver's buffer took the rest of the upload.
