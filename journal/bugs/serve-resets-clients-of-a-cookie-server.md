# `serve` reset established clients while its server's accept queue was full

**Found by** an independent model tester. A server with a backlog of 5 accepted nothing for 4 s, while 100 clients sent 100 kB each. 31 and 38 were reset, and 41 and 59 if the server sent first. The release and Linux alone do the same, but the docs promise a delay.

**Cause.** `serve` took a completed `connect` for an accepted connection. In a burst Linux answers with SYN cookies, and drops the final ACK while its queue is full. It then accepts only the first segment, and resets any other, or a keepalive.
Only [a PROXY header](proxy-header-resets-a-cookie-servers-connection.md) was guarded against that.

**Fix.** `serve` writes at most one segment, and sends more data or the FIN only once the server has acknowledged it or has sent something. The reproduction's 100 clients were then all served, in three runs.
A limit of 536 bytes was rejected, since it would split the requests of servers that read only once.

A socket cannot repeat its final ACK, so a silent client's lost handshake shows only when the server resets the first keepalive. If neither end has sent anything, `serve` then connects again. With a server that sends first, all 100 clients were served within 40 s, in three runs.

**Failed attempt.** Connecting again at once repeated the burst, and 8 to 12 clients still waited after 75 s. The attempts are now spread over 2 s.

**Cost.** Two more system calls for each connection. A first request of several writes waits for the server's first ACK, and so does one that exceeds a segment. An independent model tester measured that on a busy machine, as medians of 20 or 30 connections. A remote server was in another network namespace, at an MTU of 1,500.

| server | first request | before | after |
|---|---|---|---|
| Linux's defaults, remote | 100 kB | 4.2 ms | 4.7 ms |
| `TCP_QUICKACK` off, on loopback | two writes of 100 bytes | 3.1 ms | 73.0 ms |
| HAProxy 2.6 in HTTP mode, remote | a header of over 1,500 bytes | 5.0 ms | 73.8 ms |
| the same, with TLS | a ClientHello of over 1,500 bytes | 21.4 ms | 91.4 ms |
| the same, with `no option tcp-smart-accept` | the same | not measured | 22.1 ms |
| remote, and closes after one read | one write of 2 to 8 kB | 90 of 90 read whole | 69 of 90 read whole |

The last server relies on boundaries that TCP does not keep. The fix stays, since it ends resets of correct programs: with 600 clients, 148 were reset before it and none after, or 348 and none if the server sent first. No request arrived twice.
A server that forgets a silent connection in its first 30 s, and whose own reset is lost, [gets a second one](serve-reconnects-after-a-lost-reset.md).

**Tests.** `serve_sends_one_segment_until_a_busy_server_has_acknowledged_it` and `silent_client_of_serve_outlives_a_full_accept_queue`.
