# A server saw a false client port

**Found by** an independent model tester, in 2 of 10,190 plain connections to a TUN backend. Both reused a port 31 s after the server had closed it, and just after the agent's SIGTERM and restart.

**Cause.** The new agent finds the former connection's socket in TIME_WAIT, and holds its tuple with an ended flow while it resets it. A plain SYN freed only the flow with its *outer* tuple, which that one lacks.
The inner tuple was then taken, so the agent used its fallback for a client that has one port for two addresses of a service, and drew another port. With `tcp_rfc1337=1`, which keeps the socket in TIME_WAIT, that happened at the first attempt.

**Fix.** The SYN frees an ended flow on the inner tuple too.

**The same mistake elsewhere.** The fallback itself showed a false port, to a TUN backend's server and through the library's `peer_address`.

| transport | now |
|---|---|
| the library and `serve` | The inner port only tells the flows apart, and `peer_address` has the real one. |
| the TUN agent | The kernel cannot have two sockets on one tuple. The agent rejects the SYN, and the gateway tries another backend. |

**Cost.** With only one TUN backend, such a second connection waits until the first has ended, where it used to work with a false port. Rejecting it for every transport would have been less code, but would make the proxies' clients wait for no gain.

**Tests.** The module `client_ports`. Before the fix, its servers behind a TUN agent saw 57171, 8081 and 41882 for the port 5000.
