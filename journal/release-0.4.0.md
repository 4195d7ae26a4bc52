# The final timings for 0.4.0

The performance page had figures from 17 commits, and several comparisons with 0.3.1 came from different machines. So one commit, `87460dca` (new), ran alternately with `3f6236b` (0.3.1, old) or with the peer, three rounds each, old first.
No run was repeated or discarded. The two machines were fresh 32-core EPYC VMs, on which 24 GB had been written and deleted in `/dev/shm`. The first reported Linux 6.18.44, and the second had the same image. [The former page](earlier-measurements.md) is kept.

## Storms

Both binaries ran `pumice lab run` on the new scenario files. The vCPUs together waited for the host for 172, 7 and 47 s in the old rounds, and for 7, 2 and 8 s in the new ones, of about 2,400 CPU-seconds each.
Every run was valid and refused no connection, and only P4 was violated. Times are in ms. "Late" is the generator's lateness.

| scenario | build | stall p50 | p99.9 | max | recovery max | gateway µs a flow | late | connect max | P4 |
|---|---|---|---|---|---|---|---|---|---|
| `storm` | old | 238, 233, 243 | 444, 442, 401 | 471, 477, 423 | 343, 338, 300 | 14.2, 14.1, 13.6 | 45, 67, 53 | 669, 665, 610 | 0 |
| | new | 201, 208, 247 | 354, 371, 406 | 371, 391, 424 | 255, 254, 312 | 12.2, 12.7, 14.2 | 57, 84, 75 | 549, 564, 610 | 0 |
| `storm-ecmp` | old | 414, 383, 393 | 762, 786, 852 | 778, 801, 863 | 741, 702, 687 | 16.8, 16.1, 16.3 | 2, 2, 2 | 833, 851, 943 | 0 |
| | new | 367, 391, 385 | 573, 573, 614 | 612, 588, 697 | 521, 391, 646 | 12.9, 13.8, 13.9 | 2, 3, 2 | 695, 703, 766 | 0 |
| `storm-nat` | old | 725, 582, 528 | 1188, 1081, 975 | 1211, 1101, 1003 | 1080, 978, 889 | none, 35.6, 33.6 | 75, 65, 41 | 1573, 1384, 1258 | 0 |
| | new | 274, 319, 336 | 528, 659, 586 | 558, 685, 614 | 426, 569, 483 | 16.3, 21.9, 20.5 | 68, 51, 94 | 781, 968, 886 | 0 |
| `push-storm --xdp` | old | 942, 1417, 983 | 2884, 2966, 3162 | 3026, 5140, 3969 | 2626, 4821, 3648 | 24.7, 32.6, 29.7 | 273, 61, 135 | 64, 71, 66 | 35468, 29451, 38793 |
| | new | 582, 373, 289 | 1114, 909, 700 | **6971**, 938, 753 | **6940**, 881, 654 | 19.2, 12.4, 11.4 | 399, 384, 189 | 65, 61, 63 | **29**, 0, 0 |
| `storm-plain --xdp` | old | 377, 408, 444 | 852, 774, 1057 | 870, 810, 1082 | 646, 556, 794 | none | 37, 21, 67 | 1038, 1039, 1187 | 0, 0, 1 |
| | new | 360, 272, 344 | 868, 512, 971 | 900, 620, 992 | 547, 271, 507 | none | 60, 59, 69 | 1167, 1180, 1223 | 0 |

The run with 29 late flows was in a quiet round, so the host does not explain it. Its history was not kept, and it was not traced.
The new generator ran later than the old one in `push-storm`, which spreads the burst and may flatter the new recovery times. Stalls include that lateness.

## Outages

The bench `outage`, with the five designs at once on the machine, and the storms alone. The vCPUs waited under 5 s in each round. Each entry is the longest stall over both IP versions, in ms. No flow broke.

| design | power | kill | restart |
|---|---|---|---|
| announce | 277, 328, 332 | 261, 279, 276 | 37, 33, 34 |
| announce, XDP | 277, 283, 280 | 266, 28, 26 | 25, 27, 27 |
| floating | 285, 278, 280 | 277, 277, 282 | 33, 39, 34 |
| floating, XDP | 286, 282, 281 | 25, 26, 25 | 26, 26, 28 |
| keepalived | 286, 281, 284 | 32, 34, 34 | 25, 25, 26 |

No restart caused a retransmission. Restarts under `[announce]` moved 0, 85 and 0 other flows, and 50, 51 and 93 with XDP. Nothing else moved another gateway's flow.

| 50,000 senders | stall p99.9 | max | clients' retransmissions |
|---|---|---|---|
| announce, XDP | 550, 461, 599 | 648, 583, 608 | 26662, 30690, 33283 |
| keepalived | 330, 316, 320 | 338, 320, 324 | 17179, 13512, 14319 |

At `c2adf38c`, on another VM, Pumice's p99.9 was 384, 383 and 500. The two commits were not run alternately, so a further series alternated two commits on one idle VM:

| stall p99.9 | runs | frames that the gateways' veths dropped |
|---|---|---|
| `2d058e7f` | 411, 390, 389 | 0, 0, 0 |
| `2e6aaa38` | 534, 471, 539 | 105, 2,400, 2,606 |

**So it is a regression.** It was not bisected. The likely cause is `52a3f357`, since unbundled plain packets are more frames for the veths' rings. That change took the storm of 200,000 clients from 3.7 s to under 2, so it stays.

## 200,000 Linux clients

| `failover --senders 200000 --late-flows` | broken | stall p50 | p99.9 | max | connect max | host CPU, s | gateway CPU, s | gateway MB | agents' MB |
|---|---|---|---|---|---|---|---|---|---|
| `conntrackd` | 5751, 8858, 6550 | 491, 482, 486 | 1365, 1087, 1359 | 1695, 1689, 1695 | 4, 11, 1 | 17.6, 17.1, 18.1 | 7.1, 7.2, 7.3 | 67, 68, 67 | |
| `plain-xdp` | 0, 0, 0 | 623, 736, 744 | 1122, 1794, 1649 | 1138, 1995, 1928 | 61, 15, 48 | 16.5, 20.2, 20.5 | 6.7, 8.5, 8.2 | 543, 547, 550 | 483, 486, 487 |

The median stall is 1.21 of the peer's, where [an earlier series](storm-regressions.md) gave 0.89. The ranges overlap in both.

## Forwarding

Thousands of packets a CPU-second. Each commit ran its own bench, four cases at once with `--first-core` 0, 8, 16 and 24. The nftables cases had 262,000 flows, and Pumice's 300,000.

| case | in the old rounds | in the new rounds |
|---|---|---|
| `plain-xdp` | 1129, 890, 972 | 993, 1190, 856 |
| `xdp` | 978, 972, 915 | 1076, 1131, 931 |
| `plain-nftables` | 324, 304, 339 | |
| `nftables` | 317, 315, 298 | |
| `udp-nftables` | | 417, 352, 328 |
| `udp-xdp` | | **panicked in all three** |

The first runs lost the message. Three more runs of `udp-xdp` alone, on a third VM, each ended after 7 s with the load generator's "208 requests got 0 replies". The bench was at fault: its scripted backends offered the UDP service over TCP, which gateways now ignore. With that fixed, on another machine at a load of 16 to 21, `udp-xdp` gave 1,481, 1,534 and 1,687, alternating with 747, 854 and 633 for `udp-nftables`.

## Not run

There was no time for `push-storm-plain`, `storm-udp`, `storm-vanished`, or the 50,000 senders under `[floating]` or without XDP.
