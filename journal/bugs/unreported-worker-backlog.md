# A worker's own backlog did not count as congestion

**Found** by rehearsing [congestion control](../congestion-control.md) on two-core VMs, with `scenarios/zone-loss-tenth.toml`: one of three gateways dies, and 310,000 flows send within 2 s.
The two links need 13 s for that. It took 125 s, and the devices sent 22 million segments where 4 million were needed.

**Root cause.** The simulator's links had queues, but its gateways had unlimited CPU. On the VMs the tunnel took 1.5 of the 2 cores, so the queue was mostly in the workers' sockets. Heartbeats have another socket and thread,
arrived on time, and cleared CONGESTED. Without the flag a backend resends every 450 ms. Its bundles go through the priority socket, and each packet costs a plain send. The devices' ACKs overflowed the outside socket, so the backends resent again.
Each copy that reached a device also ended that device's backoff.

To separate this from the tunnel I ran the scenario on loopback, and a second before the kill moved the gateways to one core with `taskset -apc CORE PID`, for 28 s. That was worse: every heartbeat was timely,
25.7 million datagrams overflowed while 8.2 million were read, and it had not drained after a minute.

**Fix.** In a large cluster, a worker that sheds connections sets CONGESTED in its own datagrams, and for 1 s afterwards. `backlogged_worker_makes_a_backend_back_off` holds it.

| one run each | loopback: stall p50 / p99.9 / max; overflows | VMs: the same |
|---|---|---|
| before | did not drain; 25.7 million | 18 / 110 / 125 s; 9.6 million |
| the flag alone | 20 / 47 / 63 s; 3.7 million | |
| the flag also after any backlog of 1 s, however short the queue (not kept) | 19 / 45 / 57 s; 3.5 million | |
| the flag, and the worker's queue of misses, which drops repeated segments | 15 / 24 / 24 s; 13,000 | 8.9 / 15 / 27 s; 0 |

The first row is harsher than the others: its sweep began 15 s after the kill and added to the overload, and on loopback the gateways never got their cores back. Under the later rows' conditions, the old code did not finish on loopback within 69 s of the kill either.
