# `serve` reset established clients while its server's accept queue was full

**Found by** an independent model tester. A server with a backlog of 5 accepted nothing for 4 s, while 100 clients sent 100 kB each. 31 and 38 were reset, and 41 and 59 if the server sent first. The release and Linux alone do the same, but the docs promise a delay.

**Cause.** `serve` took a completed `connect` for an accepted connection. In a burst Linux answers with SYN cookies, and drops the final ACK while its queue is full. It then accepts only the first segment, and resets any other, or a keepalive.
Only [a PROXY header](proxy-header-resets-a-cookie-servers-connection.md) was guarded against that.

**Fix.** `serve` writes at most one segment, and sends more data or the FIN only once the server has acknowledged it or has sent something. The tester's 100 clients were then all served, in three runs.
A limit of 536 bytes was rejected, since it would split the requests of servers that read only once.

A socket cannot repeat its final ACK, so a silent client's lost handshake shows only when the server resets the first keepalive. If neither end has sent anything, `serve` then connects again. With a server that sends first, all 100 clients were served within 40 s, in three runs.

**Failed attempt.** Connecting again at once repeated the burst, and 8 to 12 clients still waited after 75 s. The attempts are now spread over 2 s.

**Cost.** Two more system calls for each connection. A first request of several writes waits for the server's first ACK, with the cost that a PROXY header has. Neither was measured.
A server that forgets a silent connection in its first 30 s, and whose own reset is lost, gets a second one.

**Tests.** `serve_sends_one_segment_until_a_busy_server_has_acknowledged_it` and `silent_client_of_serve_outlives_a_full_accept_queue`.
