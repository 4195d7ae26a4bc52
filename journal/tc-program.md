# A tc program for the TUN agent's flows

## Problem

[Faster user space](tun-speed.md) met the storm's targets only narrowly, and one Redis client was slower than through HAProxy. The other design carries established flows in the kernel.
It was added in `77875e0` and removed in `abbfe6c`.

## Roofline

In a profile of 25,000 exchanges on 11 host cores, the agents' threads had 61% of the hosts' samples, but a third of that was Linux's TCP inside their `write`. What a program could remove is their own code,
`read` and the TUN driver: about a quarter of the hosts' time. It must give up bundles for that. A datagram holds about six packets in a storm, and each datagram costs a route lookup, two veths and an interrupt.
So its floor is the conntrackd peer's host CPU, plus encapsulation, and a gateway that receives six times the datagrams.

One client's request takes 115 µs directly, most of it two wake-ups, and 185 µs through HAProxy, which has four. Polling agents and a polling gateway also have two, and four crossings of a TUN device or a socket at about 6 µs each.
A program removes those crossings. With a sleeping gateway it has four wake-ups, like HAProxy.

## Design

The hard part seemed to be noticing a silent gateway without the packets. It needs no second implementation:

- The program **decides nothing**. It forwards a segment only if its flow has an entry and it is a plain in-order ACK with timestamps. The sequence check keeps it from overtaking packets that wait for the agent.
- It copies each forwarded frame to a ring, with its time. The agent **replays** the ring every 5 ms and before each turn, through its usual code with the output discarded. So resend timers, the copy for the first resend, ACK prompts and steering exist once.
- After each turn the agent inserts or removes the entries of the flows that changed. One generation number invalidates all of them when a gateway's health changes.
- Its links end with the process, so a restart needs nothing new. A full ring sends packets to the agent.
- It builds headers with `pumice-wire`, on a copy of the packet.

Linux has no helper that ends a packet's checksum offload, and the inner checksum must be complete. Shrinking the packet past the checksum's start does it as a side effect.

`--offload always` used it at any load, and `auto` only below 30,000 packets a second. It covered IPv4 without anycast, migration or plain peers. The 52 tests of the TUN agent passed with `always`,
though in a version that offloaded only the opener's side: an acceptor's sequence offset was missing until its counter showed no packets.

## Results

Three alternating runs on a quiet 32-core VM, every run. `--bench failover` held as many flows as there were senders.

| senders | gateway | p99.9 in user space, ms | with `always` | host CPU in user space, s | with `always` |
|---|---|---|---|---|---|
| 50,000, no fault | sockets | 23, 18, 15 | 119, 147, 133 | 4.1, 4.0, 4.0 | 5.0, 5.4, 5.1 |
| | XDP | | 127, 54, 95 | | 5.0, 4.2, 4.6 |
| 50,000 | sockets | 98, 105, 106 | 276, 239, 289 | 4.2, 4.0, 4.0 | 5.7, 5.4, 5.8 |
| 200,000 | sockets | 996, 1,005, 1,005 | 1,732, 2,065, 1,896 | 18.7, 21.3, 21.9 | 34.0, 39.9, 37.5 |

The gateway's CPU time rose too, from 4.2–5.0 to 9.7–11.0 s in the last row. The 32 agents had 1,140 MB resident instead of 710.
A fault invalidates every entry, so a flow in those rows pays for both paths and a map update.

| `--bench programs`, one client | requests/s in user space | with `auto` | CPU µs a request in user space | with `auto` |
|---|---|---|---|---|
| HAProxy | 5,379, 5,238, 5,611 | | 185, 191, 183 | |
| sleeping gateway | 2,538, 4,304, 4,384 | 3,302, 4,239, 4,921 | 739, 611, 591 | 319, 258, 220 |
| polling gateway | 4,625, 5,662, 5,753 | 6,747, 6,385, 5,948 | 658, 601, 590 | 256, 270, 287 |
| XDP gateway | 5,405, 6,570, 6,561 | 6,978, 5,820, 6,476 | 448, 373, 371 | 171, 180, 167 |

With `always` and a polling gateway, 50 clients fell from 69,000–93,000 requests a second to 42,000–49,000, which is HAProxy's rate: Redis's one thread then does the network's work too.

## Decision

User space stays. The program loses every storm, so it could only be a second path for light loads. There it is better: one client gains about an eighth, and the agents stop polling, which halves the CPU time.
It was ahead of HAProxy in every run with a polling gateway, and user space in two of three. Against that:

- It passes the host's netfilter hooks and IPsec policies for the underlay, in both directions. Pumice does not encrypt, so on a host that relies on IPsec it would send plain text. It could not be a default.
- It needs Linux 6.6, `CAP_BPF` and the BPF toolchain. The packages and the agent's unit have none of these.
- It is 900 lines before IPv6, and it ties the agent's core to a second description of what a flow sends.
