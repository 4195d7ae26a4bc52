# Receive offload gave a flow's datagrams to every worker

**Found by** a run over a veth pair with GRO on. With 8 workers, 200 flows of one host took 1,590 cache entries and 1,300 recoveries.

**Root cause.** GRO merges consecutive datagrams of one UDP tuple and one length. The socket group steers afterwards, by the first datagram's lane.
Loopback never showed it, since a sender's own runs have one lane each.

| option | |
|---|---|
| No `UDP_GRO` on the gateway's sockets | Not built. Every datagram of a bulk transfer would cross the UDP layer alone, and `rx-gro-list` merges without the socket's consent. |
| A worker passes foreign datagrams to their owner | Not built. It needs a queue and a wake-up between threads, and reorders a flow whenever only some of its runs start with another lane. |
| One port for each lane | Not built. It multiplies NAT mappings and firewall rules. |
| **The sender adds the lane to the hop limit** | Chosen. GRO compares the hop limit, so it still merges a lane's runs and never two lanes. It costs one control message, and none for lane 0. |

A sender or a middlebox that ignores the rule costs what it did before: cache entries and recoveries, never a wrong result.

Test: `merged_datagrams_reach_the_worker_of_their_lane`, which fails without the control message.
