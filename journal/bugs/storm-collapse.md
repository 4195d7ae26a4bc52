# A storm that never drained

**Found by** the first run of `scenarios/storm.toml`. 85 s after the kill the three survivors were still at full load, and had dropped
146 million datagrams at their sockets. With `user_timeout` at 6 s, every one of the 1,260,000 flows broke.

**Root cause.** Part was the [load generator](../load-generator.md). The rest was feedback in the agent. Once the survivors' queues were longer than 200 ms:

- Each waiting device probed every gateway, and again at each later resend. Probes were up to 60% of what devices sent. The probes were late too, so live
  gateways were suspected and flows moved again, to another cache miss.
- A backend whose gateway was plainly alive resent its response after 35 ms, moved it after 235 ms, and TCP resent as well. Backends sent about
  750,000 packets a second for 1.5 s where 300,000 in all were needed, and each is a separate datagram from a gateway.
- `handle_timeout` ran every due timer in one call, so a late host resent for all of its flows before it read their answers.

**Fix.** On an unchanged path, TCP alone retransmits. A flow whose gateway is heard does not move before its third resend. Sweeps start at the third
resend and repeat at every fourth. One turn runs at most 512 timers. Cache misses in `storm` fell from 3.1 million, sweep included, to 320,000.

**Cost.** A device whose second choice is dead too waits 0.7 s where it waited 0.3 s. In `demo`, which leaves silent devices with three dead gateways,
stall p99 is 0.82 s. Removing the early sweep everywhere failed the test that a device finds the last of 40 gateways in 500 ms (802 ms), so clusters of 16 or
more keep it. That is untested under a storm that overloads so many survivors; a sweep that doubles its width each round trip and stops at the first answer would serve both. That is [now built](slow-search.md).

**What remains.** Each waiting flow resends every second, so that a returning path is found within 2 s. If more flows wait than the cluster
forwards in about a second, the overload sustains itself. `storm` still did that in its sweep when other programs took about a third of the machine.

Real machines then hit both this and the early sweep: see [the next bug](congestion-collapse.md).
[Backing off on late answers](overload-sustains-itself.md) complements that.
