# Flows with a peer that has no agent

**Problem.** A browser or a partner's server sends plain TCP: no session id, no endpoint id, no backup. A gateway that has never seen the flow must find its holder from a tuple and two
sequence numbers, after any scaling. It must also reset a lost flow and never a live one, although no single endpoint can say that a flow is gone.

## Who translates

| option | result |
|---|---|
| The gateway, as for agents, with the backup at the inside end | Each flow needs a public tuple, a seal and a session, and misses in both directions. The backend sees a pool address. |
| **The inside agent** | Chosen. Toward the peer the gateway only checks the source address and strips headers, so that direction never misses. From the peer it needs only the holder's id. The backend sees the real client. |

The cache entry is therefore a hint of 8 bytes, a fingerprint and the id, and a 4-byte tag of the holder's `SND.NXT` and incarnation. Workers and XDP share it with single stores. A wrong hint is harmless, because an agent returns a segment that it does not claim.
The price is that `pumice flows` cannot list these flows.

## Finding the holder

| option | result |
|---|---|
| Consistent hashing alone, as in Maglev | Breaks flows when scaling and a gateway's death coincide. |
| A fixed second choice, as in Beamer or GLB | Covers one change of the backends, and a flow can outlive many. |
| The id in the TCP timestamp, as in Cheetah | Peers may send no timestamps. |
| Ask every backend | 300,000 misses times 3,000 backends. |
| **Thresholds** | Chosen. Each backend reports the worst rendezvous draw among its flows. That bounds the candidates with no history at any gateway. |

A miss sends a query with the header's numbers, and holds the segment. Forwarding first would save a round trip when the first candidate is right, but would show a client's payload to wrong backends.
It is [measured below](#storms). Outbound flows need no search: a port block names its owner.

## When to reset

The [five rules](../docs/development/protocol.md#when-a-plain-flow-is-reset) come from a small model. Removing any one gives a counterexample.

**Wrong guess.** The first version kept a silent backend's last threshold, multiplied by four, so that most lost flows could still be reset. The model and one seed both refuted it:
while silent to this gateway, the backend can accept a flow with any draw through another. A silent backend then vetoed every RST of its service until `holder_timeout`.

**Second wrong guess.** An entry whose holder had ended waived the rules for its whole tuple, and so could reset a later connection on it. Since `36ea80a` the segment must match the entry's tag.

**Bounding a silent backend.** That veto was too wide: among 3,000 backends some are nearly always silent, so a lost flow without a cache entry might never be reset.

| option | result |
|---|---|
| The backend promises a ceiling for some seconds ahead | It must refuse connections when most other backends die. |
| Gateways record the SYNs that they offer | A SYN can wait in a paused backend's socket for any time, so no record could be dropped. |
| **Gateways record the SYN-ACKs that they forward** | Chosen. Every later report covers that flow, so a record lasts two heartbeats. While the backend is silent, gateways exchange the maximum of report and record. |

A lost peer takes its records with it, so the service-wide veto remains after that.
The wait of `holder_timeout` after a peer's loss is caution about a peer that is cut off but alive, and not a proven minimum.

## SYN floods

Cookies are made in the agent, below the transport, so that the library, the proxy and the TUN agent share them. A valid cookie replays the SYN to the transport, and the agent then shifts the sequence numbers.

The first cookie told a connection's first segment from a later one by a 16-bit MAC. Review showed that once in 65,536 a later segment would open the flow without its lost predecessors.
From `c07d1b7` it carried 15 encrypted bits of the client's ISN, so the offset was exact. Adding the ISN, as Linux does, was rejected: a segment from midstream whose two numbers had advanced in proportion would pass.

That left 12 bits of MAC, so one lost flow in 4,096 looked like a later segment of a cookie connection, and was vetoed for as long as the flood lasted.

| option | result |
|---|---|
| Compare the echoed timestamp with the cookie | Does nothing for peers without timestamps, and changes the query. A peer that echoes a second SYN-ACK would be reset while live. |
| A Bloom filter of the tuples that got cookies | Fills in the floods for which it is needed. |
| **A window of 0 in the SYN-ACK** | Chosen. Only three sequence numbers are possible, so a veto happens once in 2²⁶. The first request waits a round trip. A window probe must open the flow too, which doubles a blind guess's chance, to 2⁻²⁵. |

With 3 gateway cores and 8 backends, half of the [published setup](earlier-measurements.md#peers-without-an-agent), one run under the full SYN flood had a connect of 4.2 s.

## Storms

The first comparison had 30,000 Linux connections on ten busy cores: 848 ms at p99.9 with XDP, 2,671 through the TUN device, and 285 for conntrackd.
A plain peer retransmits after 200 ms whatever the gateway does, and each copy cost a lookup, a delivery and an ACK. `4619a9f` queues each miss once, behind a window that follows the answers' delay.

The variants are in `40cfeca`, and `0f6d3ae` removes them. Each figure is one run on 16 cores of a shared VM, where one variant varies by 30%, so only the factors of two are certain.
The first column has 100,000 Linux senders on 3 gateway cores; conntrackd gave 1,101 and 1,475 there.

| variant | stall p99.9, ms | `storm-plain-per-core`: recovery p50, max; µs a flow |
|---|---|---|
| **window of 256 to 4,096, for a delay of 30 ms** | 1,294 to 1,780 in seven runs | 154, 317; 9.5 |
| a fixed window of 4,096 | 3,103; 3,128 | |
| at least 64, for 5 ms | 942; 1,078; 1,345; 1,403 | 224, 455; 11.1 |
| turns of 2 ms; of 5 ms | 1,596 and 1,771; 1,474 and 1,495 | |
| forward every miss to its best candidate, with no query | 2,720; 2,770 | 44, 275; 7.0 |
| the same for seven of eight, paced by the eighth's query | 975; 1,006 (for 5 ms) | 87, 266; 7.1 |

The last row is the best overall, but its runs on the left fell in a fast period of the VM, and it meets no further target. A wrong guess at a backend that has just crashed would also stall a healthy flow for a lease, which breaks P4.
Prefetching the holder's bucket showed no gain.

**Roofline with Linux hosts.** conntrackd's gateway takes 7.4 CPU-seconds for 600,000 segments, 540,000 retransmissions and the ACKs of those: at most 6.5 µs each, mostly in the veth and its interrupts.
Three segments a flow at that price are 650 ms on 6 cores, which is past TCP's timeout, so every contender pays for retransmissions. Pumice's 9.5 CPU-seconds on 6 cores are its whole stall.
In one half-size profile of its cores, 14% was interrupts to other processors, 11% softirq entry, 4% the program's lookup, 3% the worker's, and 3% idle. The queue and the answers took 3%.

**Roofline in the lab.** `storm-plain` needs 7.4 µs a flow, or 185 ms on 12 workers. The same machine's generator ran 53 to 99 ms late and its trunk delayed frames by up to 224 ms, so most of the 527 ms is not the gateways'.
With the same load for each core and a punctual generator, p99.9 is 99 to 108 ms. The maximum stays above 200 ms, and was 206 even with 1,500 flows, so a few exchanges wait for one TCP timeout. Their lost packet was not traced.
One run before the queue, at `f126b17`, had a maximum of 413 ms at 6.1 µs, so the queue gains nothing in this scenario.

`storm-plain-scaled` takes 142 s, so a limit of 100 s stopped its first runs. Its last exchange ends at 48 s, and its last flow just after the gateways become warm at 120 s.
About 1,900 of the 414,000 flows of drained backends were still open at the kill, and a cold gateway resets only those that it has carried. A miss needs 2.6 queries there, against 1.0. That run had a recovery max of 834 ms.

A copy of the candidate scan takes 0.2 µs for 30 backends, 4.0 µs for 3,000 and 38 µs for 30,000. At the last size, 300,000 misses would need 11 CPU-seconds.

## Floods during a storm, and the second profile

Call graphs of the storm with Linux hosts put 40% of the gateway cores under the workers' `AF_XDP` sends, and 10% in user space. A veth runs the router's softirq and an interrupt to the host's core for each sent frame.
So a cheaper lookup cannot gain much, and the attempts went after frames. The variants are in `8cf407e`, on the branch `plain-variants`. Figures are the stall's p50 and p99.9 in ms, for three alternating runs on a VM with varying steal time.

| variant | no flood | 100,000 SYNs a second |
|---|---|---|
| before | 834, 1,459; 1,103, 1,698; 1,019, 1,815 | 1,030, 2,679; 1,406, 2,704; 1,248, 3,601 |
| a TUN agent bundles SYN-ACKs and nothing else, so that XDP sends the replies | 816, 1,582; 1,014, 1,683; 925, 1,755 | 784, 2,559; 1,152, 1,971; 818, 3,094 |
| the same, and SYNs are dropped once a miss has waited 300 ms | | 755, 1,377; 848, 1,794; 682, 3,608 |

Unbundled replies gained nothing without a flood, and three of six such runs had a maximum of 2.2 to 3.8 s, which no bundled run had. So only the bundling of SYN-ACKs was kept, with the dropping of SYNs at 500 ms. The two were not measured apart from each other.

**The stall is not P4's time.** One run had a p99.9 of 3,840 ms, while no request that was sent after the router's failover took over 1,344. Probably a handshake that queued behind the flood had given its flow a timeout of seconds.
The benchmark now reports that second figure, which bounds the recovery of half of the flows. Under the SYN flood it fell from 1,556, 2,714 and 2,800 ms to 1,480, 1,344 and 1,331; two runs on another VM gave 1,737 and 1,871.
Under the ACK flood it went from 1,581, 2,021 and 2,440 to 1,503, 1,508 and 1,144, although no change aims at that case, so much of either difference may be noise.

**Wrong guess.** Dropping SYNs for any backlog let a flood of ACKs delay connects by 3.1 to 5.1 s. It now needs most recent lookups to have found a holder, and the connects took 42 and 207 ms.

**`storm-plain`.** In one run with a recovery max of 261 ms, no thread was over 60% busy, but the machine was 75 to 80% busy, with the gateways at 9 of its 32 cores.
A fixed window of 4,096 gave a recovery max of 769, 712 and 443 ms, against 1,269, 795 and 501, but it doubles the stall with Linux hosts, and was not kept.
The first of those runs, on a starved VM, failed the lab's verdict, and its report was not saved.

**Short connections.** Placement among 1,000 backends was a third of the worker's time. An integer bound and a low initial limit gained nothing at that size (1.6 against 1.7 µs), since the hash dominates.
Precomputing each backend's part of it halved the scan, from 1.24 to 0.63 µs.

**Earlier figures, at `e7e5432`,** as median / worst: `storm-plain` had a recovery max of 527 / 536 ms and a stall max of 815 / 816, and `storm-plain-per-core` 223 / 226 and 527 / 527. A short connection took 18.1 / 19.8 µs, beside 50.6 / 54.5.
With Linux hosts the p99.9 was 1,575 / 1,952 ms, beside 1,195 / 1,210 for conntrackd, and 2,348 / 2,508 and 2,384 / 2,718 under the two floods.

## What the simulator found

Failing seeds in successive sweeps: 32 of 300, 26 of 1,000, 6 of 2,000, and about 20 of 30,000. The [bugs](bugs/plain-peers.md) are listed apart. The check was first relaxed for whole runs; `961dc63` and `0945cca` narrowed that to these:

- The RST's 5 s start at the peer's next segment, once `holder_timeout` has passed since the faults.
- A flow whose tuple a later connection has taken may get an RST in `LAST-ACK`, as without a gateway.

The stricter check failed 3 of 100,000 seeds, by one bug (`53fdda4`). At `e7e5432`, a million seeds had 15.4 million live and 3.4 million lost flows. Eight failed, each with a lost flow that was vetoed until its timeout:
the check took the peer's parting RST for a next segment, and so missed the last exemption. They passed with that corrected, by an exemption for cookie vetoes.
The closed cookie window removed the vetoes, and the exemption with them. The check now also waits for a lost flow's next window probe, as it does for a retransmission.
At `1750912` the first million seeds of the plain range pass, with no exemption for cookies.

The 1,000 seeds of `cargo test` caught three of four planted faults. They missed an RST despite a silent backend, which now has a scripted test.
