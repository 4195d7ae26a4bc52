# Where a gateway's time goes on sockets, and at twice its capacity

All runs are on a 32-core EPYC VM with Linux 7.3, on 8 or 16 cores that ran nothing else at normal priority. Compilers shared the other cores and the caches, and equal builds differ by 20% between runs.
Shares are from `perf record` at 2,500 Hz.

## `push-storm` at `d3a869f0`

Backends push to 300,000 uncached devices within 250 ms, through four one-worker survivors, beside 37,000 other exchanges a second that are misses too.

**The limit.** Each device has its own address, so a flow needs two sends (the push, and the ACK of its response) and one receive. They take 4.4 and 0.9 µs here. With the other exchanges' send and two receives,
a survivor needs 75,000 x 9.7 µs, and 6% of its time: 770 ms. The last push is due at 250 ms, and a round trip takes 30, so **the least stall is 550 ms.**

| run on 16 cores | stall p50 / p99 / p99.9 / max, ms | generator's lateness, ms | gateway CPU for each flow, µs | steal, s |
|---|---|---|---|---|
| the scenario | 594 / 1,171 / 1,212 / 1,221 | 14 | 12.9 | under 1 |
| with its set-up cut to 10 s | 578 / 1,466 / 1,507 / 1,509 | 9 | 13.0 | 0.7 |
| the same | 606 / 1,204 / 1,229 / 1,234 | 12 | 12.6 | 0.2 |

| phase in the last run | duration p50 / p99 / p99.9 / max, ms | the last has finished, ms after the kill |
|---|---|---|
| The generator sends the push | 0 / 3 / 7 / 12 | 252 |
| It is sent to a survivor | 0 / 31 / 44 / 55 | 252 |
| It is acknowledged, with the response | 603 / 1,201 / 1,227 / 1,234 | 1,482 |

| a worker, in the storm's first second | share |
|---|---|
| `sendmmsg`, down to the loopback device | 39% |
| loopback's delivery to the receiver, inside that call | 23% |
| Pumice, with no function above 2% | 26% |
| `recvmmsg` | 8% |
| page faults and the rest | 1% |
| idle | 3% |

**The workers are busy, and two thirds of it is the kernel's.** Endpoints send 3.07 to 3.13 packets for each flow, of which 3 are needed, so resends are no cause. Backends take 5 to 9 cores, devices 2, and 1 to 5 are idle.
The four survivors queue equal counts within 8%, but finish after about 1.1, 1.25, 1.4 and 1.5 s. The last flows are those of the slowest core.

## Twice the capacity at `d3a869f0`

One gateway core serves 64 backends, and the rate of short connections rises in steps of 2 or 3 s. Each row is one run, in thousands a second.

| path | devices | capacity | offered | completed | a refusal costs, of a connection |
|---|---|---|---|---|---|
| sockets | have one seed, and fetch its list | 35 to 40 | 80 | 22 to 31 | about a quarter |
| sockets | behind routers | 39 | 55; 100 | 32; 20 | 0.32; 0.24 |
| XDP | have one seed | 58 | 120; 200 | 42; 40 | 0.16 |
| XDP | behind routers | about 70 | 160 | 46 | 0.21 |

The counters rule out most guesses. On sockets, 348,087 SYNs were forwarded and 347,749 accepted, each connection had exactly its five further packets, and no SYN was repeated or lost.
**All of the missing goodput is the refusals.** If one costs *r* of a connection, a gateway that answers twice its capacity completes (1 − 2*r*) / (1 − *r*) of it, and 90% needs *r* ≤ 0.09.

| path | a connection | a refusal | *r* | bound at twice the capacity |
|---|---|---|---|---|
| sockets | 26 µs: three sends to the device, four receives from it, and shared bundles | 6.2 µs: one receive and one send | 0.24 | 68% |
| XDP | 14 µs | 3 µs: 0.7 in the receive thread, 1.4 in AF_XDP's send, and the rest in the worker | 0.21 | 73% |

So the work is to refuse in the XDP program, and on sockets to make a send cheaper or find that it cannot be.
[syn-refusals.md](syn-refusals.md) has the result.

## A cheaper send

Four threads sent batches of 256 datagrams of 100 bytes to three receivers on loopback, with the variants in turn. The figure is the CPU time of one send in ns, in three runs.

| variant | ns |
|---|---|
| as shipped | 4,166; 4,515; 4,363 |
| with the hop limit in a control message, as every worker but the first | 4,210; 4,577; 4,424 |
| `IP_PMTUDISC_DO`, which needs no identification | 4,054; 4,431; 4,277 |
| that, and no UDP checksum | 4,040; 4,396; 4,250 |
| `MSG_DONTROUTE`; `MSG_CONFIRM` | within 0.6% of the first row |

The best gains 2% of a send, and would need a second socket for short datagrams. None was adopted.

## Attempts at `push-storm`

**The target of 1,000 ms is missed.** After the scheduler's changes up to `9811f6b4`, the cut scenario took 1,227 ms at 12.7 µs a flow (one run, lateness 13 ms, steal 3 s). A flow would have to cost under 11 µs, of which the kernel takes 9.7.

| attempt | result | decision |
|---|---|---|
| Start 1,024 pushes in a turn, not 256, once they draw `Queued` | Bundles fall from 15% to 9% of the datagrams. In three alternating runs on a VM of its own, the stall p99.9 was 2,212, 1,352 and 2,554 ms, against 1,455, 1,491 and 2,474. Only the second round had little steal, and there packets rose from 3.14 to 3.46 for each flow. With a second death, 17,619, 22 and 15,766 flows missed P4. | Not adopted: it could gain 4%, and draws retransmissions. |
| The existing option `attach_backup` | One run: p99 930 ms and p99.9 1,090, at 11.8 µs a flow. | The default is unchanged. It shows what a query costs. |
| Send all pushes before the ACKs of their responses | By arithmetic, about 750 ms, with the same CPU time. | Not built. It needs a second queue, delays packets of cached flows, and makes released devices retransmit. |

The same VM gave 1,417, 2,327 and 1,712 ms for `d3a869f0`, with 0.3, 140 and 56 s of steal. Every run there with a stall above 2 s missed P4, for 1,746 to 12,658 flows. So did four runs on the shared VM at a load average of 160 to 180, in two of which a profile showed the workers with 60% to 90% of a core.
**P4 has a slack of 1.6 on sockets, and a host that takes 40% of the cores uses it up.**

## Harder copies

| copy of the cut scenario, at `3e0a2255` | stall p99.9, ms | longest recovery, ms | flows over 2 s |
|---|---|---|---|
| a skew of 3, so that 15 backends have 83% of the flows | 1,245 | 1,180 | 0 |
| a backend pauses for 0.5 s | 1,434 | 1,405 | 0 |
| a second gateway dies after 0.4 s | 2,081 | 1,731 | **2** |

### The second death

The timeline showed the survivors half idle after 1.7 s, and then a second wave. A flow that has had `Queued` did not leave a suspected gateway, so the dead one's queue slept until each flow's last timely resend.
The flows that missed P4 are probably among them: their first resend had reached a live gateway 40 ms after the first death, and they finished with the last of the storm. No packet was traced.

Two changes of the agent were tried:

- **The last timely resend keeps an eighth of its jitter.** It came from 1.2 s on, so a storm that was within P4 drew resends and notices. Alone, that would let the flows of a dead gateway sleep longer.
- **Queued flows leave a gateway that has been suspected for 500 ms,** or half a horizon, while another is heard. The host notices that at its next recheck of the suspect, so it needs no timer.

The builds alternated on 16 cores of the busy VM. A cell is the storm's duration in ms, with the flows that missed P4 in brackets.

| build | runs |
|---|---|
| neither | 1,584; 1,992; 2,305 (6); 2,186 (2); 2,103 |
| the later resend alone | 2,291; 2,866 (3,868); 2,271 (2); 2,266 (2) |
| both, with half a horizon but without the 500 ms | 2,021; 2,444 (5); 1,954 |
| both, at a load average of 180 to 250, with the generator up to 190 ms late and no control | 6,395 (111,068); 6,246 (71,112); 10,053 (148,979) |

**No gain exceeds the noise, so both are removed.** They are `cde7c5d5` and `3906f289`, and `02415b7f` reverts them. With them, 22,000 fresh seeds passed, but `overloaded_gateways_keep_p4` completed 17,922 connections of the 18,000 that it requires.
That test has no wait above 0.5 s, so the likely cause is the additional scan of all waiting flows. The last row was not traced; other programs were taking the cores.

**A few flows miss P4 when the three survivors need about 2.2 s.** A flow that has already waited joins the end of another gateway's queue, which knows nothing of its age.

## The tenth that `Queued` cost in the simulator

[That cost](bugs/queued-flow-sleeps-through-a-lost-ack.md) is the resend at 1.7 s, in storms that last longer, and **it is not won back.** A backend could skip the resend while a gateway still answers its older flows.
But at the design size it has about one queued flow at each gateway, so it has no such evidence. That was not built.
