# Review: service tags, the port file of `serve`, the containers' sets and saved members

An independent model tester read these fixes, and tried them on real processes.

| change | tried | verdict |
|---|---|---|
| A SYN names its service | Swapped ports, with plain clients and agents: 800 of 800 each. A restart to `--accept`. | It missed [a listener without a service](../bugs/connection-reaches-the-service-that-took-its-port.md), which is fixed. |
| The port file of UDP `serve` | Two instances, two users, a full `/dev/shm`, `RLIMIT_FSIZE`, clean and killed predecessors. | [Four gaps](../bugs/udp-serve-delivers-to-another-client.md) are fixed, and one is open. A full file system only warns. |
| The containers' sets | Seven connections through `conntrack -F` with and without an agent, a flap, a deleted device, a firewall reload, a restart and a half-close. 300 aborted downloads and 10,143 short connections. | All survived, no aborted or short one kept an element for days, and a stop leaves no table. Four that closed as their first packet after a flush still had such an element 1 s later. With 7,940 elements, `nft list ruleset` prints 1.2 MB in 0.4 s. |
| Saved members and evictions | An old eviction of a gateway that has returned, with one disk lost too. A drain that another gateway missed. A power loss just after an eviction. New ports for all gateways. | All held. After new ports, new egress rules wait until the former addresses are evicted. |
| No datagram during the discovery | Read only. | Nothing found. |
| Three expected failures became tests | Read. | Each keeps its assertion, and the untracked one has a second connection. |
| The limit of untracked UDP flows | Read. | Sound: without an entry, a flow's next datagram equals a new flow's first one. Passing it bypasses the egress rule, and dropping it breaks the flow too. |

## Recorded load

Four gateways in two zones had 80 s of gateway, network, endpoint and configuration faults, on a busy machine. Each run had about 9,000 TCP flows and 2,100 UDP flows. No run lost or altered a TCP byte, or broke a flow whose endpoints survived.
Seeds 2 and 3 ran on a build with these fixes, but without this review's. Seed 1, and a second run of seed 2, used a release build from minutes earlier.

| seed | late flows: without XDP | with XDP | 0.4.0 without XDP | 0.4.0 with XDP |
|---|---|---|---|---|
| 1 | 1 | 9 | not run | not run |
| 2 | 1 and 1 | 2 and 1 | 1 | 2 |
| 3 | 1 | 2 | 1 | 0 |

- Seven of these flows send in both directions, and had an endpoint that was paused or down for 7 to 12 s. They caught up 2.7 to 4.9 s after its return. 0.4.0 shows that too. The cause is not traced.
- The nine of seed 1 were opened through `connect` just after a backend's pause, and reached another backend within 5.9 s. One download stalled for 9.5 s around a cut between zones, and one half-closed flow for 3.5 s after its backend's 12 s of isolation. Neither is traced.
- One "shared tuple" is the checker's: the first flow's backend had been evicted, and its idle server noticed only later.
- One UDP reply reached another socket. Its backend had been paused for 12 s, and the client's kernel had given the closed socket's port to a new, unconnected one. The agent sees only that port.

## The adapted set-up of the XDP scripts

The [fix of a cut-off gateway's readiness](../bugs/cut-off-gateway-answers-ready.md) broke seven scripts' set-up. The adapted fixture was read, not run. Its only change is that a starting gateway may also answer that it hears no peer and no inside endpoint.
No script's assertion changes, and a gateway that exits or is still starting for another cause fails the set-up as before. The fixture no longer shows that the gateways become ready, but each script's traffic needs that. It is accepted.

## An open bug of the containers' sets

In 7 of 95 runs on a busy machine, `containers_connections_keep_their_paths_after_their_tracking_entries_are_deleted` stayed in its last wait. In the four inspected, the connections were in TIME_WAIT, but an element still had its 5 days.
The cause is not traced. A repeated segment with PSH after the FINs would explain it.
