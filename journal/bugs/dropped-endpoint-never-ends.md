# A dropped endpoint never ended while a peer kept probing

**Found by** an independent model tester, in the unreleased fix of [a truncated upload](dropped-endpoint-truncates-an-upload.md). A program wrote 100 bytes, and dropped its stream and endpoint.
The server read them, kept its socket, and sent a keepalive every 15 s. The endpoint still had its UDP port after 260 s. Without the keepalive it ended after 121 s.

**Cause.** That fix removed the close's deadline. A dropped stream that has delivered everything ends only after `user_timeout` of silence, and each probe restarts that time.

**Fix.** The close has `user_timeout` as its deadline again. When that expires, it is extended only if a flow still has something to deliver.

**Test.** `dropped_endpoint_ends_although_the_peer_of_a_delivered_stream_keeps_probing`.
