# A proxy discarded bytes that it had acknowledged

**Found by** an independent model tester, in three ways. In each, the reader got 128,838 bytes of a larger download, and then a reset.

| trigger | cause | fix |
|---|---|---|
| Both ends half-close, and the client reads six minutes later. | The proxy closed its local socket with data unsent. Linux gives up on a closed socket behind a zero window. | It waits for the send queue to empty. The socket no longer resets on close by then, so a drain's timeout leaves the data to the kernel. |
| The server closes, and the client half-closes 75 s later. | The proxy took `EPIPE` as the sign of a FIN before a reset. Its own FIN had moved the socket to LAST-ACK, where Linux reports `ECONNRESET`. | It compares `tcpi_bytes_received`, which counts a FIN, with the bytes read and queued. |
| The connection has failed, and the client writes one byte before it reads. | Any input started the 2 s limit of a reset. | Input is discarded, and the limit starts after 4 MiB of it. Both directions do so. |

Data also waits without a limit after a failure that is no reset by the peer, such as a timeout.
A reset before the FIN keeps its 2 s limit. The receiver cannot tell whether the far program had closed, and often the far proxy cannot either, since that FIN is still behind unread data.

**Other ways to detect the FIN.** `EPOLLRDHUP` is also set by a reset, so it tells nothing if both arrive between two polls.
A read returns 0 after a FIN and the error otherwise, but only behind all queued data, and it consumes the error, after which every read returns 0.

Two more losses of this kind were suspected from the code. `serve --proxy-protocol` dropped a server's message if the server reset before the header was written; that failure now takes the path of any other.
A drain of `connect` reset the connections in its accept queue, whose clients had written and closed; it now carries them.

**Cost.** A program that writes to a failed connection while data waits for it learns of the failure later: when it has read that data, or 2 s after writing 4 MiB.

**Tests.** The three `..._backend_delivers_to_late_readers` run slow readers, early and late half-closes and heartbeats through every pair of endpoint kinds and a plain connection, under shortened kernel timeouts. All three failed before the fix.
Also `program_that_only_writes_is_reset_although_a_complete_stream_waits_for_it`, `message_of_a_server_that_resets_before_the_proxy_header_is_delivered` and `drain_of_connect_carries_the_connections_in_its_accept_queue`.
The last passed on the old code with 100 connections, which the proxy accepts before it next looks for a signal, and fails there with 400.
