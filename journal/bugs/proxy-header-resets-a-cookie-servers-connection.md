# The PROXY header made a busy server reset the connection

**Found by** following a lead of an independent model tester. A remote server behind `serve --proxy-protocol` had answered with a SYN cookie, and its accept queue was full. A request of 500 bytes was reset. Without the option it arrived.

**Cause.** Such a server drops the first segment and resets any other, and the header made the request the second.

**Fix.** `serve` relays nothing until the header is acknowledged. Joining the header to the request was rejected: a server that speaks first needs the header before any request.

**Cost.** With `--proxy-protocol` and a remote server, each connection waits for that server's ACK, which is checked after 1 ms and then at doubling intervals. On loopback the ACK normally precedes the first check.
A server that delays its first ACK costs more, also on loopback. With `TCP_QUICKACK` off on the listener, the median time from connect to the request's arrival rose from 1.7 ms to 73.5 ms, in 30 connections on a busy machine.

**Test.** `request_does_not_follow_an_unacknowledged_proxy_header`.
