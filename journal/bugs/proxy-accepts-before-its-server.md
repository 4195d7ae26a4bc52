# A dead server attracted connections

**Found by** stopping one server of three behind `pumice serve`, with least-connections: 268 of 300 new connections failed.

**Cause.** The proxy completed the handshake and only then connected to its server. It was too late to try another backend, and with no flows that backend was always the least loaded.

| option | verdict |
|---|---|
| A TCP health check by default | Connections fail until it has noticed, and every server logs the checks. |
| Weight 0 after a refused connection | The first connections still fail, and it needs probes to return. |
| **Connect at the SYN, and answer it afterwards** | Chosen. A refusal rejects the SYN, and the gateway tries another backend: 0 of 300 fail. |

The cost is that a SYN with a forged source now reaches the server. At most 1,024 unvalidated handshakes exist before cookies are required, and each holds its server connection for 2 s.
[A later fix](serve-abandons-a-slow-handshake.md) lets some hold it longer. Test: `connections_avoid_a_backend_whose_server_is_down`.
