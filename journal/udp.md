# UDP and ping

## Problem

Pumice carried only TCP, so a site kept its old balancer and NAT for DNS, NTP and ping. A `--route` even dropped a host's UDP to that prefix.
TCP's recovery does not carry over. A datagram has no SYN that says that its flow is new, no acknowledgment by which a holder claims it, and no retransmission timeout that reveals a dead gateway.

## Decision

The inside endpoint translates, as for plain TCP, and the first two kinds of flow need no lookup at all. An outbound flow's public port names its host. A service without affinity hashes each datagram. So a gateway keeps nothing that its death could lose, and there is no recovery to pace.

## Choices

| question | chosen | rejected, and why |
|---|---|---|
| A 1,500-byte packet in a 1,232-byte datagram | `Part`, which carries any frame in signed pieces | IP fragments of the inner packet: DF forbids them, and QUIC sets it. A part only for packets: each later frame with a packet would need its own |
| The host's own fragments | The agent joins them, and the frame has the longest one's length, as Linux's connection tracking keeps it | Translating each fragment: a later one has no port, so hosts that share an address could write into each other's packets |
| The peers' fragments | Join them where they arrive, and move those that are still incomplete after 20 ms | Always move them to the gateway that their key selects: every fragmented DNS answer would take another hop, and 1/n of them would be lost until the membership dropped a dead gateway |
| Which UDP the gateway's kernel passes to the device | All that it forwards to an address with a UDP service or rule | A rule for each service port and block: a fragment has no port to select, and a closed port could not be refused. All UDP to every address, as first built: a flood would reach the workers of a site without UDP |
| A dead gateway | Probes at most every 50 ms while sending, judged at the next packet, with no timer | The TCP flows' health table: it needs four unanswered packets, which is 4 s of a ping, and a UDP flood that delayed its probes would move TCP flows and start a storm |
| A mapping whose rule is gone | The gateway names its generation, and the host ends only a mapping of an earlier one | Ending it on any refusal: a gateway with an old file would change a live flow's port |
| Cached grants | 60 s, but only while the host knows no later generation | A short lifetime: an edit would still apply late |
| One client port on two addresses of a service | Another client port for the second, from eight candidates that derive from the tuple | The latest record wins: a reply could come from the wrong address, and NTP clients do use one port |
| Inside clients of a service | A grant of ports on the host's own inner address | Hairpinning through an egress rule: `access = "inside"` would need one |
| A flow behind the host's own NAT | 120 s of silence, and received packets prolong it to 300 s | 300 s for flows without a socket: a socket that has closed looks the same, and would hold its port 2.5 times as long |
| The flow log | Each worker logs the flows that it has not seen for 2 minutes | A frame that marks a flow's first packet: its loss would leave a one-way flow unlogged |

The first version took a reply for an inside client's if the directory had its destination. In the first seed of the simulator, a restarted gateway that had not heard that client sent the reply to the outside. The frames now say that the client is inside, and the backend's record remembers it.

## Routes

A route in the main table takes every protocol, and no policy rule can skip one route of a table. So a `--route` moved to a table of its own, behind rules that let the unlisted protocols pass. That deleted the splitting of prefixes around gateways and the repair of rival routes.
The first draft selected `ipproto tcp`. But `ip route get` asks for UDP without ports, and would have shown the former path, so the rules skip UDP with a port and ICMP instead. They follow the address rules, or a backend's replies could take a longer prefix of the main table.

tun-rs enables UDP segmentation offload on the device. A program with `UDP_SEGMENT`, as QUIC stacks are, would then have had its datagrams sent as one. The agent turns that offload off.

## Amplification

An ICMP error must quote two headers, so the answer to an empty datagram is 56 bytes for 28 over IPv4. Errors are cut to the length of their cause where that is possible, the backend kernel's too, and a worker sends 1,000 a second.
A packet with a forged source of another service would make two servers answer each other inside the cluster for ever, so gateways drop outside packets from the cluster's own ports.
