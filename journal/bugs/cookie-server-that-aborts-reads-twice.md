# A cookie server that aborts reads a request twice

**Found by** a model's review of `docs/guarantees.md`. The fix for [late copies](late-copy-of-first-bytes-repeats-a-request.md) had widened a limit, from "its RST is lost" to any abort while a repeated copy is on its way, without a proof or a test.

The widened limit hid a bug. The rest is a limit.

## The bug: a copy was repeated before a distant server could answer

**How it showed.** In the simulator, a server at a round trip of 700 ms got the first bytes twice, without any loss. At 450 ms and below it got them once. A server that aborts on the request has forgotten the connection by then. Linux waits for at least two round trips, so this was not its behaviour.

**Cause.** A copy's least lifetime had the round trip to the gateway, but not that to the server. The flow's first sample is capped at 125 ms.

**Fix.** A copy lives for at least 250 ms plus the time from the first SYN to the SYN-ACK, which bounds the round trip from above.

| option, not built | why not |
|---|---|
| The time since the last SYN | SYNs are repeated every 500 ms, so it is too short for exactly these servers. |
| No upper bound | After an outage during the handshake, a lost request would wait as long again. The bound is 3 s, which RFC 6298 takes when a SYN was repeated. |

**Cost.** If a handshake has lost SYNs and the first bytes are then lost too, they are repeated up to 3.25 s later instead of 1 s.

**Test.** `first_bytes_are_not_repeated_before_a_distant_server_can_answer`, up to 2.5 s, failed before.

**Open.** Beyond that bound, a round trip looks like a handshake that has lost SYNs. A new timestamp in each SYN would tell them apart, and was not built. `known_issue_first_bytes_are_not_repeated_within_a_round_trip_of_4_s` shows it.

## The limit: the answer is lost or late

The host has sent the first bytes, and has heard nothing for longer than a round trip.

1. The copy was lost.
2. The server has read it, and its ACK is lost or late. It has aborted, or will abort before the next copy arrives.

The host has the same state and input in both. The first requires another copy, or an established flow stalls for ever, and refusing new connections changes nothing. In the second, that copy reaches a server without state, and is a valid ACK of the cookie.
A gateway cannot drop it either: the RST may be lost before any gateway, or may leave the server after the copy has left the gateway.

**Linux behind nftables does the same.** `cookie_server_that_aborts_reads_a_repeated_request_twice` has no Pumice process. A masquerading router drops the request's ACK, the server aborts while the retransmission is on a link with 300 ms of delay, and the RST is delivered. The server then accepts a second connection and reads the request again.

An independent model tester [has checked this proof](../reviews/service-tags-first-bytes-and-claims.md#the-limit-of-a-cookie-server-that-aborts), and found that [a restart forgot the handshake's duration](restart-forgets-a-distant-server.md).

**A wrong guess.** By the cookie's formula, any later segment should be accepted too if both ends have sent equally many bytes before it, which would need deadlines on all of an echo's segments. With 100 bytes each way, Linux 7.3 accepted no such copy in 10 attempts of the same control. Why was not traced, and no other kernel was tried.
