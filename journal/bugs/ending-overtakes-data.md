# An ending overtook the data before it

**Found by** running real servers on the library and the proxies, beside the same programs on Linux's TCP.

| symptom | cause | fix |
|---|---|---|
| A response to a half-read request arrived 0 times of 100. | A kernel transmits inside `write`. Our driver transmits later, and the drop had reset the connection by then. | A close with unread input delivers its data and then resets. An abort first sends what the windows admit. |
| A timeout discarded acknowledged, unread data. | One `abort` served both the application and the agent. | A failure keeps the receive buffer. |
| A keepalive cut 3 MB from a finished download. | It drew a reset from a peer that had closed, and the reset hid the FIN. | As on Linux, a received FIN outlives any later failure. |
| A proxy dropped the bytes before a reset. | It closed the local socket with `SO_LINGER` 0 while they were in its send queue. | It waits for that queue to empty. |
| A proxy never noticed a reset behind a stalled reader. | Only a read or a write reported it. | It always watches for the socket's error. |
| An urgent byte vanished, and the stream stalled. | No `SO_OOBINLINE`. A read also stops at the mark, and tokio takes a short read for an empty socket. | Urgent bytes are inline, and the relay waits only after `EAGAIN`. |
| `serve` kept connections that the server had closed. | A close and a half-close look the same. | Keepalives on the local socket find the difference: 108 s in the reproduction. |
| Requests arrived 6 s after their clients had reset. | Nothing watched the client during the handshake. | The handshake is abandoned 2 s after the reset. |
| A slow `accept` reset established streams. | The backlog was checked after the handshake. | A full backlog stops new SYNs instead. |
| A stream closed behind a zero window kept 4 MiB for ever. | Its probes were answered, so nothing timed out. | It is reset after `user_timeout` without progress. |

**How long may a reset wait behind data?** A fixed second lost megabytes on a slow path, and no limit leaks a connection whose reader has stalled. So the limit is on progress: 2 s without any.
A stream that ended with a FIN is complete, and waits for its reader without a limit unless that program [keeps writing](proxy-discards-acknowledged-bytes.md).

**The test** for the whole kind is `differential` in the `tun` suite. It runs 64 seeded scripts on a plain Linux connection and on all nine pairs of endpoint kinds, and compares every result.
A script waits for each effect that a later step depends on, since Linux's own outcome is otherwise a race.
With the FIN rule removed, it fails for every kind of backend.

It passed at once with 64 seeds. With 600, which keep `serve` busy, it found two more faults, both between the server's `accept` and the return of the proxy's `connect`.
Urgent bytes arrived before `SO_OOBINLINE` was set, and one was lost. A server that wrote and reset at once counted as a refusal, since tokio's `connect` reads `SO_ERROR`.
