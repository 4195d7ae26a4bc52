# `serve` reset established clients while its server's accept queue was full

**Found by** an independent model tester. A server with a backlog of 5 accepted nothing for 4 s, while 100 clients sent 100 kB each. 31 and 38 were reset, and 41 and 59 if the server sent first. The release and Linux alone do the same, but the docs promise a delay.

**Cause.** `serve` took a completed `connect` for an accepted connection. In a burst Linux answers with SYN cookies, and drops the final ACK while its queue is full. It then accepts only the first segment, and resets any other, or a keepalive.
Only [a PROXY header](proxy-header-resets-a-cookie-servers-connection.md) was guarded against that.

**Fix.** `serve` writes at most one segment, and sends more data or the FIN only once the server has acknowledged it or has sent something. The tester's 100 clients were then all served, in three runs.
A limit of 536 bytes was rejected, since it would split the requests of servers that read only once.

**Cost.** Two more system calls for each connection. A first request of several writes waits for the server's first ACK, with the cost that a PROXY header has. Neither was measured.

**Tests.** `serve_sends_one_segment_until_a_busy_server_has_acknowledged_it`, and for what remains, `known_issue_silent_client_of_serve_outlives_a_full_accept_queue`.

## Status

Fixed for a client that sends within 30 s, and with `--proxy-protocol` for every client. A silent client is still reset at the proxy's first keepalive, since a socket cannot repeat its final ACK.
No fix was tried for that. Connecting again after a reset that answers a keepalive, if neither end has sent a byte, is left to try.
