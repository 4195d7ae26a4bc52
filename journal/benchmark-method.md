# How the cost benchmarks compare

The choices that decide the ratios in `docs/performance.md`. [xdp](xdp.md#measuring-it-three-wrong-harnesses) has the harnesses that were wrong.

## Forwarding

- **Topology.** The contender has a namespace with an outside and an inside veth. Five generator threads in another namespace play all devices and backends
  with raw frames. The gateway receives bare frames, as from a card's driver, so the network stack pays for its own `sk_buff`s. No physical card was measured.
- **Traffic.** Every contender gets the same 163-byte datagrams, with 100 bytes of TCP payload. Each request gets a reply, and 208 are in flight. The flow of rank
  *n* has a share near 1/*n*, with a new seed in each run. Every flow is opened and used once before the clock starts. Pumice also handles 1,000 heartbeats a second.
- **Verification.** Each delivered packet is checked for its addresses, backend, translation, inner checksums and payload. A run fails if one request is lost or answered twice.
- **CPU.** The figure is the scheduler's run time of the contender's threads and of the gateway's two NAPI threads, all pinned to one core. Softirqs run in those threads.
  Conntrack's garbage collector is not counted.
- **nftables** has one DNAT map and one SNAT rule, with conntrack's checksum verification and events off. The kernel has no flowtable support. It gets only as many flows as the machine's
  `nf_conntrack_max` allows; raise that for the full count.
- **nginx** proxies UDP with `multi_accept`, 2 kB buffers and no log. It needs a socket for each flow, so the machine's limit of 20,000 open files makes it 16 workers.

## Recovery

Flows are opened, the gateway is restarted, and each flow sends once, in a scattered order, with 104 in flight. Backends bundle the answers that they have at one time. `max_batch_delay` is 0,
since a saturated worker never waits for a batch and so small a window would make it. The core is 86 to 95% busy.

## Short connections

- **Traffic.** Topology and CPU accounting are those of [Forwarding](#forwarding). The same generator sends plain TCP to the peers. Connections start in bursts of 64, at most 72 are
  open, and the device of rank *n* among 300,000 opens a share near 1/*n*. That limit and `max_batch_delay` bound Pumice's rate, so the measured rate is not its capacity.
- **Verification.** Every segment is checked for its flags and acknowledgment number, and every payload in both directions. Each connection must end once at the device and once at the backend.
- **conntrackd** replicates in FT-FW mode, with only the events `assured` and `destroy`, and the standby commits nothing. Each daemon has its own core, and both are counted.
  The standby received 100.0% of the connections in each run. TIME-WAIT entries last 1 s, like Pumice's closing ones.
- **HAProxy** has one thread, no log, no health checks, `tcp-smart-accept` and `tcp-smart-connect`.
- **Not counted** are conntrack's garbage collector and the timers that run on an idle core. That favours the peers. Pumice's 1,000 heartbeats a second are counted.

## Scaling

**The loss is in the kernel.** Two further alternating rounds under `perf`, on another VM, gave 6.7 and 6.5 times. Pumice's own code took 0.95 µs a packet with one worker and 0.90 µs with eight, and the kernel
6.6 and 8.1 µs. No function accounts for much of that difference, and no spinlock is among the largest. The largest are updates and lookups of a BPF hash map, 10 to 14% of a worker. The socket path has no such map, so it is presumably that VM's. The benchmark needs 24 free cores.

- Each worker has a core, one receive queue of each link on that core, and its own closed loop. `--cross-core` receives on another worker's core, as a card's hash mostly does: 112,000 packets a CPU-second in one run.
- `max_batch_delay` is 0, since one delayed turn would hold a loop's whole window.
- A single worker shares its core with the controller, and has eight times the flows in its cache.
- Traffic is uneven within a worker, and even between workers. A flow stays on one worker, so with shares of 1/*n* over all 300,000 flows the busiest worker would get at least 17%, and limit 8 workers to about 5.8 times one.
