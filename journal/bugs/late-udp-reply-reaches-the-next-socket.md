# A late UDP reply reached the next socket on its port

**Found by** an independent model tester, once in [a recorded load](../reviews/service-tags-port-files-and-saved-members.md#recorded-load). A backend was paused for 12 s. The client closed its socket, its kernel gave that port to a new, unconnected socket, and the backend's reply reached that one. `docs/guarantees.md` says that a socket receives only from addresses to which it has sent.

**Cause.** Pumice delivered the reply to the address and port that had sent the request. The kernel then finds the socket by that port alone. No public port was reused, and no translation was wrong.

**It is a limit.** `late_udp_reply_reaches_the_next_socket_on_its_port` shows the same without Pumice: behind a masquerading router, a socket that has sent nothing receives the reply to its predecessor on the port. Linux keeps that entry for 30 s, which covers the 12 s.

| option, not built | why not |
|---|---|
| Compare the socket's cookie for each reply | It is a netlink request for each datagram, and the socket can still change between the request and the delivery. A container's socket is not visible at all. |
| End a mapping when its socket closes | The kernel reports that only afterwards, so the race stays. A program that reopens a fixed port, as a restarted server does, would lose its public port. |

A connected socket is affected only by the server to which it is connected. The library's own sockets skip ports that still have mappings.
`docs/guarantees.md` now has the limit. An independent model tester [has checked it](../reviews/service-tags-first-bytes-and-claims.md#the-limit-of-a-late-udp-reply).
