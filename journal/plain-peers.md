# Flows with a peer that has no agent

**Problem.** A browser or a partner's server sends plain TCP: no session id, no endpoint id, no backup. A gateway that has never seen the flow must find its holder from a tuple and two
sequence numbers, after any scaling. It must also reset a lost flow and never a live one, although no single endpoint can say that a flow is gone.

## Who translates

| option | result |
|---|---|
| The gateway, as for agents, with the backup at the inside end | Each flow needs a public tuple, a seal and a session, and misses in both directions. The backend sees a pool address. |
| **The inside agent** | Chosen. Toward the peer the gateway only checks the source address and strips headers, so that direction never misses. From the peer it needs only the holder's id. The backend sees the real client. |

The cache entry is therefore a hint of 8 bytes: a 31-bit fingerprint, a bit that says "confirmed", and the id. Workers and XDP share it with single stores. A wrong hint is harmless, because an agent returns a segment that it does not claim.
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
It may explain part of the gap to conntrackd below. Outbound flows need no search: a port block names its owner.

## When to reset

The [five rules](../docs/plain-peers.md#when-a-flow-is-reset) come from a model of about 1,500 states. Removing any one gives a counterexample.

**Wrong guess.** The first version kept a silent backend's last threshold, multiplied by four, so that most lost flows could still be reset. The model and one seed both refuted it:
while silent to this gateway, the backend can accept a flow with any draw through another. A silent backend now vetoes every RST of its service until `holder_timeout`.

Gateways compare digests of their endpoint lists instead of passing on silent backends' thresholds. It is less code, and it errs toward a late RST.

## SYN floods

Cookies are made in the agent, below the transport, so that the library, the proxy and the TUN agent share them. A valid cookie replays the SYN to the transport, and the agent then shifts the sequence numbers.

100,000 forged packets a second for 10 s, beside a loop of `curl`. These are single runs of a development build on a busy machine:

| gateway | flood | failed requests | slowest | gateway's peak memory |
|---|---|---|---|---|
| TUN | SYN | 0 | 0.06 s | 50 MB |
| TUN | ACK | 0 | 0.09 s | 57 MB |
| XDP | SYN | 0 | 1.04 s | 138 MB |
| XDP | ACK | 0 | 1.14 s | 176 MB |

The backend stayed at 20 MB. The second on XDP is probably one lost SYN; its cause was not traced.

## First storms

30,000 connections of Linux's TCP on ten shared cores of the same busy machine, one run each. No flow broke.

| | stall, 99.9th percentile | gateway's memory |
|---|---|---|
| nftables with conntrackd | 285 ms | 19 MB |
| Pumice, XDP | 848 ms | 182 MB |
| Pumice, TUN | 2,671 ms | 56 MB |

`scenarios/storm-plain.toml` passed at a tenth of its size, with 40 backends added before the kill: 158,000 flows, none broken, and a longest stall of 579 ms.
At full size, with a load average of 100 on the 32 cores, only 596,000 of its 1,260,000 flows had opened at the kill. That run was stopped after 150 s without a verdict.

A copy of the candidate scan takes 0.2 µs for 30 backends, 4.0 µs for 3,000 and 38 µs for 30,000. At the last size, 300,000 misses would need 11 CPU-seconds.

## What the simulator found

Failing seeds in successive sweeps: 32 of 300, 26 of 1,000, 6 of 2,000, and about 20 of 30,000. The [bugs](bugs/plain-peers.md) are listed apart. Other failures were the check's own, and it was relaxed in three ways:

- A sender that has backed off gets 60 s more for its RST, since the bound starts at its next segment.
- A flow whose tuple a later connection has taken needs no RST, and may get one in `LAST-ACK`.
- Runs with cookies wait 120 s before the last exchange. Until then one segment in 1,024 passes for a cookie connection's, and its RST is vetoed.

At `e5fa173`, none of the first 100,000 seeds fails. The 1,000 seeds of `cargo test` caught three of four planted faults. They missed an RST despite a silent backend, which now has a scripted test.
