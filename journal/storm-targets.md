# The storms' targets, and the rules of a failover

## Runs

`3f6236b` (old) and `4f4ada0` (new) ran alternately on a 32-core EPYC VM, three rounds each. The vCPUs together waited under 1 s for the host in the old rounds, and 30, 81 and 11 s in the longer new ones. No run was repeated or discarded, and none refused a connection.

| scenario | build | stall p99.9, ms | gateway µs a flow |
|---|---|---|---|
| `storm` | new | 401, 389, 404, 408; 498, 365, 391; 369, 336, 457 | 12.3 to 16.1 |
| `storm-vanished` | new | 522, 469, 533 | 14.9, 13.6, 13.2 |
| `storm-ecmp` | new | 602, 619, 561 | 14.4, 14.5, 13.2 |
| `storm-nat` | old | 991, 1,045, 1,098 | 34.1, 34.2, 32.7 |
| | new | 651, 553, 569 | 22.1, 18.3, 19.6 |
| `storm-one-core-overloaded --xdp` | old | 1,065, 1,040, 987 | |
| | new | 1,260, 1,417, 1,606 | |
| `storm-one-core-overloaded` | new | 2,114, and **P4 violated** | |

That run printed no counts by promise, so other violations are not excluded. The run of 498 ms lost 41 s of CPU time to the host. The last scenario's first flows are still opening in the second that the lab takes for its idle cost, so its µs a flow are void.

## What limits each

**`storm`** is its CPU time: 25,000 flows for each worker at 13.8 µs are 345 ms, and that work starts only at the first timeout, after 70 ms. The one run at 12.3 µs met the target.
In a profile on a busy machine, 66% of a worker is the kernel and no symbol exceeds 3.2%. Each flow needs two receives and one send that cannot be bundled, so the remaining gain is in XDP.

**`storm-ecmp`** is the same work after the routers' 200 ms. A device behind routers cannot move, so it no longer gets an unprompted `Queued`, which costs three times the duplicate that it prevents.
With 130,000 flows on three cores of a busy machine, that changed the p99.9 from 987, 918 and 1,057 ms to 950, 868 and 1,016, and the µs a flow from 14.4, 13.3 and 16.0 to 10.6, 12.4 and 14.6.

**`storm-vanished`** is 32% above `storm` at the p99.9, and 19% at the median, with equal CPU time for each flow. [A later profile](failover-rules.md#what-vanished-devices-cost-a-storm) refutes the guess that its 126,000 vanished flows, which resend and move about once a second, load the gateways and the busiest backends before the storm begins.

**Beyond one core with XDP,** the core is 98% busy, so the burst takes its CPU time and no longer a multiple of it. But that time has grown: the worker has 43% of the core, against 29% in 0.3.1, which passed a miss on without a recovery.
Its largest symbols are the timer heap (2.2%), the copy of the held packet (1.9%) and the prefetches, so no local change wins the third back. In exchange the push storm needs a third of the packets. The late generator of two old runs (218 and 155 ms) makes the loss look larger: in the first round it is 18%.
On sockets the 150,000 flows took 2.0 s, which is 13.4 µs each, as in a storm within capacity. So both meet the target of 1.5 times the CPU time.

**Twice the capacity in new connections** stays at [86%](one-scheduler.md#twice-the-capacity-in-new-connections-with-xdp). Only a refusal in the XDP program can reach 90%, and that was not attempted.

## Beside conntrackd

The same rounds ran `failover` with XDP, and a separate harness with 60,000 connections on sockets.

| senders | stall p99.9, ms: conntrackd | Pumice | hosts' CPU, s: conntrackd | Pumice |
|---|---|---|---|---|
| 50,000 | 222, 218, 223 | 101, 133, 137 | 3.5, 3.2, 3.5 | 4.1, 4.1, 4.5 |
| 200,000 | 1,240, 1,218, 1,675 | 1,211, 854, 1,266 | 19.0, 17.6, 19.8 | 24.6, 18.1, 23.9 |
| 60,000, the other harness | 218, 215, 216 | 348, 183, 343 | 3.9, 3.7, 3.8 | 5.7, 5.3, 5.9 |

The hosts are the limit, and not the gateway. With 200,000 senders, their CPU time over their 21 cores is 1,171, 862 and 1,136 ms, which is each run's stall to within 11%. Half of the peer's stall would need half of its CPU time, although a TUN agent adds its work to the same kernel TCP.

The other harness gives its hosts 22 or 23 cores for 200 ms, about 4.5 s. The peer needs less than that, so it stalls for one retransmission timeout of Linux. The agents need more, so the senders run 33 to 73 ms late and a queue builds.
When that queue passes Linux's 200 ms, about 2,400 segments are retransmitted, and the p99.9 doubles. The run of 183 ms had no retransmission. So the lead holds only while the hosts have CPU time to spare.

On a machine with a load above 100, three earlier rounds gave 307 against 297 ms and 1,734 against 1,841, with twice the CPU time. They show nothing else.

## Rules

A rule here is a condition that changes when or where a segment or a notice is sent.

| change | deleted | added |
|---|---|---|
| [one scheduler](one-scheduler.md) | the queues and windows of plain lookups and of XDP (2) | reading a storm first, and its limits on notices, probes and overdue SYNs (4) |
| [the resend budget](resend-budget.md) | the bucket's capacity, its refill, tokens for first resends, skipped backoffs (4) | the balance of late answers (1) |
| [inside endpoints choose gateways](inside-steering.md) | the six rules in that file, and the anycast path of UDP (7) | no probe during a first handshake, a peer that continues the search for a listener, and a duplicate that counts toward a probe (3) |
| [the proof in a resend](early-address-proof.md) | | the proof (1) |
| [a short `user_timeout`](bugs/short-user-timeout-multiplies-a-storm.md) | | a longer wait after `Queued` (1) |
| [a long queue](bugs/lost-segment-needs-two-passes-through-a-queue.md) | | the longer timeout, the age of a delivery, repeated ACKs as a gap (3) |
| total | 13 | 13 |

So the count has not fallen. The storms alone delete 13 and add 9, and the two fixes of timeouts add the rest. The deleted rules were the larger ones, with their own state and timers. [A later ablation](failover-rules.md) deleted three more.

## Seeds

203,000 fresh seeds ran at `4f4ada0`, in every range between agents, and 14 failed. No waiver changed.

| seeds | cause |
|---|---|
| 650054149, 4670003220, and 8 of 10,000 with zones | Gateways end with another directory than the checker expects. |
| 650000354, 650046583 | A gateway lacks a client's lease for 3 s after a key's retirement; a connect is refused although a backend listens. Neither was traced. |
| 2710001472, 2000690005671 | A backend's ACKs go to a dead gateway. A duplicate now counts toward probing that gateway, which fixed the first. The second has too few duplicates: `known_issue_acks_leave_a_dead_gateway_within_2_s`. |

Of 111,000 earlier ones, four had a connect that was never answered. Routers had chosen a gateway that reached only the backends that did not listen, and that gateway now relays the last rejection to a peer.
In 4620033508 an older process wins its identity, which is a known limit. In 4620039114, a device forgets a flow after its NAT has given the port to another, so the backend's end times out. That is a documented limit for which the checker has no waiver, and 0.3.1 fails that seed too.
