# Review of the speed work on the XDP program, the agent and the test bed

By an independent model tester, on Linux 7.3, with 0.4.0 as a control. The one find is [fixed](../bugs/delayed-request-is-always-repeated.md).

## The product

Two real XDP gateways went from 0.4.0 to the new build and back, with an IPv4 and with an IPv6 underlay. In between came the first two phases of a key rotation, a kill of each gateway, seven restarts of a backend's agent, and a pause.
In each of five phases, 44 TCP flows made 2,376 exchanges, and each gateway carried about 1,000 UDP datagrams. All receivers were kernel sockets without checksum offload, and a wrong checksum was shown to be counted.

| change | what was tried | verdict |
|---|---|---|
| Checksums from values | Odd lengths, both inner IP versions, TCP with and without timestamps, UDP without a checksum, payloads of all zeros and all ones, and fragments. Also 4 million random headers beside 0.4.0's, of which 58 had the checksum `ffff`. | No checksum error or wrong byte, and equal headers. IPv4 options are dropped, as documented and as in 0.4.0. |
| Prefetches, and the bucket's index in a lookup's id | Recoveries after each restart; reading | Held. The id's low bits select the shard, and all bits the slot. A claim's index is bounded by the map, and only selects a prefetch. |
| A claim skips the check of its prefix | Reading only | A removed address changes the revision, so the claimed segment finds no grant. |
| A grant's bucket by endpoint | Seven restarts, which exceed a bucket's four records | The program forwarded all 1,600 packets of the next 800 exchanges. The secret is still part of the record's check. A table that is full of different endpoints was not tried. |
| Exported cryptography | Recovery of 0.4.0's backups, and of those under the former key | Held. Each caller passes the record buffer, which the exported functions assume. |
| A ring's position lags by a byte | 300 single SYNs after a pause, twice | The slowest took 5.3 ms. The program's measures of a ring's queue are one byte too high, against a threshold of 8 KiB. |
| Sorted blocks of timers | 4 million expiries beside 0.4.0's queue, with past, near, distant and stopped deadlines, bursts and clock jumps | The same order and deadlines. |
| The slab | A smaller `churn` with `--xdp`, upgraded from 0.4.0 | All promises held. |
| The frame decoder | 3 million random and mutated bodies beside 0.4.0's, of which 1.9 million decoded, in 54 types | No difference. |
| Lost segments without allocation | 1,500 transfers with loss, duplication, reordering and batches, with and without SACK | Intact. With reordering or batches, the mean time and the bytes sent equal 0.4.0's. |
| An echo ends the backoff | Comparison with RFC 6298 and 7323, and paths whose delay grows | **The find.** The timestamp still only advances, and more slowly than the clock that gives a later connection its first value. |

## The test bed

No scenario, checker or limit changed, and no change hides a loss or favours Pumice over a peer.

| change | verdict |
|---|---|
| A killed gateway is disconnected at once | It is a dead machine, which is no easier for the flows. `xdp/faults.rs` still kills gateways whose links stay up, and `xdp/lab_run.rs` covers the reconnection. |
| Adapters are not real-time; a TAP queue of 32,767 frames | It gives the cores back. The queue is the lab's own, and its drops are still reported. No run lost a frame, on eight cores or on two. |
| One moderation timer | It removes CPU time that had counted as the gateways'. None moves to the trunk, whose time fell too. |
| Output every 1 ms | It adds delay. |
| A device shard reserves its tables | Fair, since a real device has no such table. Backends, clients and servers reserve nothing, so the product's own pauses still count. It now has a test, `reserved_tables_do_not_grow`. |
| The outage benchmark's switch has a ring for each core | Fair. Only XDP's output passes that ring of 256 frames, and the gateways' receive queues are unchanged. |
| No early demultiplexing in the failover benchmark's router | Fair. Both contenders use that router, and the gateways of nftables already had the setting. |

**A comparison of two releases' labs includes these gains.** With `--upgrade-from` and no restart, the new lab runs the former gateways, which separates them. This is a storm of 9,000 among 40,000 plain flows, on a shared machine:

| lab, with its endpoints | gateway | gateways' CPU-seconds, eight cores | the trunk's | stall p99.9 in ms, two cores |
|---|---|---|---|---|
| 0.4.0 | 0.4.0 | 13.5; 12.7; 13.3 | 8.2; 7.6; 8.3 | 379; 338; 387 |
| new | 0.4.0 | 11.4; 11.7; 9.5 | 6.1; 6.0; 5.2 | 243; 253; 241 |
| new | new | 10.8; 11.2; 11.3 | 5.6; 6.1; 6.1 | |
