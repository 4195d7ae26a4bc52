# A full accept queue timed out established clients

**Found by** an independent model tester, whose server accepted nothing for 135 s. Clients whose `connect` had succeeded were reset after 120 s.

**Cause.** The bridge held their segments until the kernel had a socket, and answered none, so the clients' `user_timeout` expired.

**Fix.** After four retries, the bridge answers with a zero window, behind which a peer waits without a limit. It passes on the socket's first ACK, which opens the window.
A client that has had an answer no longer repeats its final ACK, so the slot records it, and a restarted agent continues to offer the connection by itself.

My first version failed its test in 3 of 13 runs. The bridge delivered the first data with the SYN's timestamp. Its echo made the client undo its timeouts and measure a round trip of 15 s, so data that the restart had lost waited longer than `user_timeout`.
Held segments now carry the latest timestamp.

**Cost.** A waiting client with data sends one segment a second, and gets one.

**Test.** `connections_wait_for_the_accept_queue_longer_than_the_user_timeout`.
