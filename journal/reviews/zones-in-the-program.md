# Review of the XDP program's queries across zones

By an independent model tester, with the real programs in network namespaces. It covers two changes of [the full-size tail](../full-size-tail.md): the program asks the next zone after a denial (`7a0adbd1`), and the controller grants every candidate (`2a934324`). It found no bug. Other work loaded the machine, and the binaries were debug builds.

## What held

Linux clients opened 400 flows in each zone, or 1,000 in one run, to two backends in each. All then sent a payload through one restarted gateway. Each backend's link was captured. **In 21 runs no payload reached another backend than its holder, and every flow with a live holder echoed its bytes once.**

| trial | result |
|---|---|
| Three, four and five zones, TUN agents and `serve`, IPv4 and IPv6 | The longest stall was 25 ms. |
| A backend of the second zone is paused or killed, also with half of the backends at 0.4.0 | Other backends' flows stalled for at most 127 ms. The paused one's all continued. |
| A zone dies meanwhile, of three or five | The others' flows stalled for at most 123 ms. |
| Backends of two new zones start meanwhile, beside three or four | The longest stall was 6 ms. |
| After each run, 60 payloads of no flow | No backend got more than 118 queries for them, and none arrived from 0.5 to 12.5 s after the last. |
| A backend is revoked, evicted, or restarted with a credential for another service | It got no query or packet, neither for new tuples nor for 40 cached flows that had just reached it. The other backends still did. |
| The service is removed and its flows are released, while another keeps the IP address | No backend got a query or packet. |
| Three lab storms on 24,000 plain flows: a gateway dies, and then two backends pause for 2.7 s (three zones) or a zone dies (four and five) | All pass, with no violation. |

The controller authorizes by the same two conditions as a worker, and its grant has the same key, with the revision and the link secret. That part was only read, and the cap of 32,768 grants was not reached.

With the holders spread evenly over three zones, the program recovered 1,135 of 1,200 paced flows, but about 800 when they came ten at a time. The backends then probably bundle their answers, which the program leaves to a worker.

## The changed test

| change in `xdp/candidates.rs` | verdict |
|---|---|
| The backends no longer request grants through a worker, and the answer loop is a helper. | As strict. Both tests passed in seven of seven runs. |
| The third zone claims nothing at first. | It tests the controller's grants: without them `program_asks_each_zone_in_turn_and_then_begins_with_the_holders` fails. |
| Both tests counted a delivery to any backend. | They now assert that a backend of the claiming class gets it. A program that takes a denial for a claim fails both. |

## The unused server connections of `serve`

[An earlier review](linux-client-storms.md) saw `serve` open and reset hundreds of them while XDP workers were stopped. That is no bug. `serve` connects to the server at the SYN, and [releases that connection](../../docs/development/architecture.md) if the handshake takes over 2 s, except for the last 32. With a router that dropped 50 clients' final ACKs for 2.5 s, both 0.4.0 and this version reset 18, and none at 1.5 s.

What waits is the SYN-ACK, not the final ACK: the program passed no miss to a worker. A SYN now leaves a stopped worker's queue for another's, so more SYNs reach the backend, and some of their SYN-ACKs still need a stopped worker.

| of 3,000 clients, with workers stopped for 4 s | server connections by then | clients connected by then | reset unused |
|---|--:|--:|--:|
| 0.4.0, two of four workers | 1,488 | 1,485 | 17 |
| now | 2,975 | 2,692 | 164 |
| 0.4.0, three of four | 761 | 761 | 4 |
| now | 2,406 | 1,566 | 580 |

**Not traced:** in 2 of 43 runs of this version, one or two clients' first bytes took over 2 s, although they were sent 6 s after the workers had resumed. None of 22 runs of 0.4.0 showed that. The one client that was observed had taken its handshake's wait of 1.01 s for the round trip, and was acknowledged after 2.3 s. That fits one lost packet and Linux's tail loss probe. The other run ended before its two clients had an answer.
