# A gateway's death broke a new flow to a server that uses SYN cookies

**Found by** an independent model tester. The gateway died with an outbound flow's final ACK and its first data.
A client with a request of 4,000 bytes was reset in 7 of 7 runs. One that waited for a greeting hung, and the server had no connection.

**Cause.** Such a server keeps nothing and never repeats its SYN-ACK. It validates the cookie only on a segment that directly follows the SYN, and resets any other.
The first resend was the newest segment, and a silent flow resent nothing.

**Fix.** Until the server has sent a segment, the agent puts the final ACK ahead of every segment with another sequence number, so it works under either TCP.
A silent flow repeats that ACK through other gateways after 1, 2, 4 and 8 s, and then every 16 s until `user_timeout`.

A probe would get an answer and end those repeats early. It was rejected: its sequence number fails the cookie check, so a server that had dropped the ACK for a full accept queue would reset the flow.

**Cost.** One more empty packet for each later segment of the first flight, and up to 11 for a flow on which neither end sends.

**Tests.** `first_segment_after_a_lost_flight_directly_follows_the_syn` and `lost_final_ack_of_a_silent_client_is_repeated`.
The second passed on the old code until it also dropped the simulated server's repeated SYN-ACKs.
