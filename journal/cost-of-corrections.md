# What the corrections cost

Several fixes after 0.3.0 add work to hot paths: a lease comparison for each inside sender, a checksum for each miss, a deadline check around each send, and branches in the agent's segment path. Each bug's file names its own. They were timed together, not one by one.

`pumice lab run scenarios/storm.toml` and `scenarios/surge.toml`, on sockets, ran alternately at `e52f8e1` and `732fc14` on one otherwise idle 32-core EPYC VM. Cells are the three runs in order. No flow broke, and every promise held.

| figure | `e52f8e1` | `732fc14` |
|---|---|---|
| storm: stall p99.9, ms | 373, 393, 328 | 336, 385, 485 |
| storm: gateways, CPU-s | 145, 160, 150 | 153, 162, 169 |
| storm: endpoints, CPU-s | 226, 238, 223 | 229, 242, 256 |
| surge: stall p99.9, ms | 2,015, 2,179, 1,925 | 1,712, 1,942, 1,925 |
| surge: gateways, CPU-s | 33, 33, 32 | 30, 32, 33 |
| time that the VM's CPUs waited for the host's, s | 0.4, 10.1, 0.5 | 1.6, 17.3, 55.5 |

The storm's median stall is within the old range. Its gateways used 8% more CPU in the median, but those runs also lost more time to the host, so the true cost is probably lower. XDP, plain peers, the TUN agent and the proxies' throughput were not timed.
