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

The routed audit then connected none of its 196 flows from TUN agents. Its hosts have an `unreachable` route around each prefix, and Linux applies `suppress_prefixlength` only to an IPv4 lookup that succeeds, so the rule for longer prefixes ended the lookup with that error. While such a route is the best one for a prefix, the agent now adds its own to the main table, which the rule suppresses. The unlisted protocols had no path there anyway. Mirroring the longer prefixes as `throw` routes would have needed a dump at each repair on every host, and routes that outlive the device.

tun-rs enables UDP segmentation offload on the device. A program with `UDP_SEGMENT`, as QUIC stacks are, would then have had its datagrams sent as one. The agent turns that offload off.

## What the rules got wrong

Six faults showed on hosts with containers, resolvers and servers of their own. We looked for one design that removes them, and there is none: a policy rule sees only addresses, ports and the protocol, and in three cases two packets with opposite needs agree in all of those.

| fault | cause | chosen | rejected, and why |
|---|---|---|---|
| With `rp_filter=1`, a container's TCP resumed 12.4 s after its agent's restart (0.3.1: 0.8 s), and its UDP learnt no path MTU | After the host's NAT, an ICMP error's reverse path is the lookup of a container's ping, which must keep its former path | `rp_filter=2` on the device. Linux uses the greater of the two values, so 2 overrides `all=1` | Always 2: it would add a filter to hosts that have none. A mark with `src_valid_mark`: it needs tc or nftables, and a bit that no other program uses. Rewriting the error's source: it breaks `tracepath`, and fails if ICMP is not routed |
| A wildcard server on port 51820 answered from the egress address | Its route lookup equals that of a client on that port | Leave out `ip_local_reserved_ports`. Without a reservation it stays open | Asking `sock_diag`: it does not say whether a port was chosen, and WireGuard as a client has the same socket. Narrowing the range: it changes every program's ports |
| A local resolver could not look up a seed once all gateways were gone | Its queries went to the device | With a loopback resolver, no route takes port 53. A resolver on the inner address stays open, and the manual no longer advises it | Relaying its queries over the underlay while no gateway answers: they would bypass the egress rules |
| An idle host lost a third of a burst 2.3 s after a gateway's death | Probes start with the first packet | Prefer a gateway that was heard within 1.5 s, which heartbeats provide up to 3,000 endpoints | Probing while idle: it undoes the bound on heartbeats. Holding the packet for a probe's answer: it would cover large clusters too, but adds a round trip to every sparse datagram there, and to one direction of NTP |
| After a rollback, 0.3.1 copied a leftover `lookup main suppress_prefixlength N` without the suppression | It copies every rule whose attributes it knows | The rule also suppresses a device group that nobody has | Deleting a dropped prefix's rules: its containers' established flows need them. A `uidrange` of all users: a user namespace refuses it |

Two of these remain as limits: the wildcard server on an unreserved port, which Linux routes alike without an agent, and the resolver on the inner address.

## Restarts

Mappings for ports 53 and 123 were not saved, to spare two writes for each query. That gave a VPN on port 53 another public port at each restart, so the exception is gone.
A backend without affinity first saved a flow at its second reply, and so lost a stream whose agent restarted between the first two. An entry for each first reply was too costly: with 150,000 echoed datagrams from as many ports, the agent then took 5.8 to 6.7 CPU-seconds instead of 3.7 to 4.6 (three alternating runs, `opt-level` 1, tmpfs, a loaded machine), and its state file had 40 MB instead of 1 kB.

First replies now share **batches**: one slot has up to 14 flows, is written once in each turn that adds one, and is cleared 5 s after its last. A second reply still gives its flow an entry of its own.
These are 48,000 echoes from as many ports, at about 20,000 a second. Each figure is from three runs that alternated with the former agent, at `opt-level` 1 on a loaded machine.

| design | CPU-seconds, one request at a time | CPU-seconds, 64 at a time | state file |
|---|---|---|---|
| A new batch in each turn | 1.94 to 2.91, against 1.47 to 2.17 | 1.02 to 1.31, against 0.76 to 0.95 | 8 to 25 MB |
| **A batch stays open for 100 ms** | 1.44 to 1.94, against 1.17 to 1.75 | 0.97 to 1.18, against 0.82 to 0.97 | 1.8 MB |

So a server like DNS costs its agent 5 to 23% more CPU. Saving only each port's service address, and translating every unknown reply with it for 5 s after a start, would cost nothing. But a flow to another address of the service would then get its reply from the wrong source, unless every such request were saved.

## Amplification

An ICMP error must quote two headers, so the answer to an empty datagram is 56 bytes for 28 over IPv4. Errors are cut to the length of their cause where that is possible, the backend kernel's too, and a worker sends 1,000 a second.
A packet with a forged source of another service would make two servers answer each other inside the cluster for ever, so gateways drop outside packets from the cluster's own ports.

1.5 million datagrams from as many sources, a fifth of them with forged QUIC ids, went to a TUN agent and a `serve` with echo servers. They drew 0.81 million packets with 54% of the bytes. A gateway's memory stayed at 120 MB from the first third on, `serve` kept under 20,000 sockets, and eight earlier flows still echoed afterwards. Each backend peaked at 530 MB when its table of 500,000 records had filled, twice our estimate.

## `serve` and the library

The library runs the TUN agent's tables unchanged, and takes the kernel's part: it builds and parses the IP packets, queues them by port, and answers for a closed one. A second path for payloads would have needed its own mappings, records and errors.
`serve` must close a client's socket at some time, and a server knows a DTLS client by that socket's port. A timeout of its own would have to equal the service's `idle_timeout`, so it asks the agent whether the flow still exists.
