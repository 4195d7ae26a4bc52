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
