# A paused XDP gateway delays outbound UDP (open)

One of three gateways with XDP got SIGSTOP, while a TUN agent's host sent UDP and ping and had 60 active TCP flows to another agent. The router left that gateway at once, but the host kept using it. Pings were lost until 2.2 to 2.9 s after the pause, and cached UDP briefly, as late as 3.0 s. The promise is 2 s.

| setup | trials | result |
|---|---|---|
| XDP, TCP flows, SIGSTOP | 6 | all lost datagrams after 2 s |
| no TCP flows, or no XDP, or SIGKILL | 3 each | losses for at most 0.2 s |

The suspected cause, from the source: the XDP program keeps forwarding cached TCP flows during the pause. The agent's `follow_arrival` records each new segment as `Evidence::AliveSince`, and the datagram table's `select_target` takes that as the answer to its probes, although only a worker handles pings and cache misses.

No fix was tried. One candidate is to accept only a worker's or the controller's answer as evidence for datagrams.
