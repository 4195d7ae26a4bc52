# Review of the speed work for Linux clients

By an independent model tester, with the real programs in network namespaces, and 0.4.0 as a control. It covers [the storms of Linux clients](../linux-client-storms.md), and anycast datagrams through AF_XDP. Other work loaded the machine.

## Finds

| find | state |
|---|---|
| A late SYN makes `flow-log` name a second holder. 0.4.0 does so too, and the choice of another worker adds a trigger. | [open](../bugs/flow-log-holds-unfinished-handshakes.md) |
| Without the prompted ACK, a plain client that writes twice under Nagle's algorithm and then reads takes 44 ms instead of 20.5, in three alternating runs. | Kept: that is the backend kernel's own delayed ACK. |

## What held

| change | trial | result |
|---|---|---|
| A SYN takes another worker | Two or three of four workers are stopped for 2.5 s while 3,000 clients connect, to TUN agents over IPv4 and to `serve` over IPv6. | Each client had one working server connection. `serve` also opened and reset 314 and 387 unused ones, and none in 0.4.0. [Their SYN-ACKs waited](zones-in-the-program.md#the-unused-server-connections-of-serve) for a stopped worker. |
| | The same with `connections = 1000` | 2,239 connected, against 1,473 in 0.4.0 and all 3,000 with no worker stopped. The limit follows the backends' reports, so it misses a burst in each case. |
| A standing queue drops SYNs | 200,000 plain SYNs a second for 6 s, at one and at four workers with a fraction of a core | The program dropped 77% and 63% of the flood, and 25% and 38% of the real first SYNs were answered. A second after the flood all were. All 50 established flows echoed in it. |
| | Agents' SYNs, which share the ring, at 100,000, 200,000 and 380,000 a second | 99.5%, 99% and 50% of the plain first SYNs were answered. At the first two rates, `d3a869f0` answered 18% and none. |
| Datagrams are sorted by worker | 100 flows with responses of up to 50 kB, through two XDP gateways with four workers each | No segment of 41,000 arrived out of order. |
| No prompted ACK | The same flows with a server that answers up to 300 ms late, while each gateway is killed and the agent restarts; also from 0.4.0 and back | No flow broke, and none stalled for more than 0.29 s. |
| Anycast through AF_XDP | 12 devices behind a masquerade and a link that fragments; three gateways, each killed in turn; one gateway and one backend of 0.4.0 | All 120 flows echoed up to 60 kB, with no failed reassembly or checksum. IPv6 was not tried. |
| Prefetches of lookups | Read only | A forged lookup id selects a slot through a bounds check, and only to prefetch it. |

The long form of [the independent check](../../docs/development/testing.md#the-independent-check) ran with XDP and an upgrade from 0.4.0: seeds 7, 31, 44 and 52 at `58329645`, and seeds 12, 31, 44 and 47 at `556630ec`. All pass in both topologies, and no other ran. The longest delay was 540 ms, or 1,839 ms through the NAT.

## Changed tests

| subject | verdict |
|---|---|
| `full_accept_queue_drops_no_final_ack_of_serve` | As strict: only its helper moved. |
| The new tests of the five changes | Read, and not run without their changes. Each asserts something that the former code did not do. That of the delayed ACKs can miss the prompt if the client retransmits ten times. |
| The benchmarks' switch and router | The load is unchanged, and the journal reports both as gains of the test bed. |
