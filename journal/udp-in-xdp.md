# UDP in the XDP program

## Problem

Every UDP packet went through the kernel's routing to the TUN device, to a worker, and back. The targets were twice the packets of nftables' NAT for each CPU-second, and twice the DNS queries of nginx, while TCP's cost per packet stays as it is.

## Choices

| question | chosen | rejected, and why |
|---|---|---|
| Where the code runs | Two programs of their own, which the forwarding program reaches by tail calls | Functions of the forwarding program: it takes 464,000 of the verifier's million instructions on Linux 6.12, and had failed there three times. A dispatch in the entry program: TCP would pay for a second parse |
| Authorization | The grants of plain TCP, under another seed. A worker records one after it has authorized a packet | Services, rules and credentials in maps: a second implementation of the policy |
| Parsing and frames | The workers' `DatagramPacket` and `Frame`, which now compile without `std` | A parser for the program |
| Holders of flows with affinity | A table of TCP's type that all workers and the program share | TCP's own table: each forged source opens a flow, and would evict a connection. One for each worker, as without XDP: the program does not know a tuple's worker on the TUN path |
| Placement without affinity | A scan for the least rendezvous score | Caching the worker's choice: each DNS query has a new port. A table of hash slots: a change of `affinity` would move flows again |
| Unequal weights | The integer score of plain TCP's candidates, and a worker for every flow whose best two scores are within 7% | Trusting that score: it is 3% off, so a flow's backend would depend on the path that its datagram took. A logarithm by table lookup would leave about 2% to the workers instead of up to 30%, and was not built |
| Overdue backends | Each list has the times, and the controller stores it again every 50 ms, in alternating regions | A field of the directory entry: a suspicion changes it without a change of the lease |
| Forged inner sources | One bit for each /24 or /64 of an inner address, which is never cleared. A set bit only selects the worker | An exact set: a cache miss for each packet, and removals |
| The flow log | A worker marks a flow that it has logged, until its next record is due | Workers for every packet toward a peer |
| The hop limit | Decremented, and the kernel gets a packet whose limit ends here | Unchanged, as for TCP: `tracepath` would count other hops with XDP than without |

An agent bundled its UDP packets even when the gateway had asked it not to, so under load the program would have seen none of them. It now sends each alone, as it does TCP's.

## What the compiler needed

- `DatagramPacket::parse` did not shrink to its UDP path. The optimizer reads the IPv4 protocol as part of a 24-bit load, and did not connect that with the comparison before the call: 1,100 instructions, with loops and panics. `parse_udp` names the kind, and takes 335.
- `Frame::write_body` stayed a function for all frames, despite an inline threshold of 10,000, and the kernel refused its type information. It is always inlined for BPF.
- The optimizer knew that an exported function's result was below 1,024 and dropped the mask, but the verifier checks such a function alone.

## The test

The differential test sends each packet twice: on a link with the program, and on one without. Its first run found that the program placed by rendezvous while the workers still searched their tree.
