# When the TUN agent may take a socket for gone

## The problem

`sock_diag` lists only the sockets that have a flow's own tuple. For one behind the host's NAT, the agent used its tracking entry, and took a missing entry for a vanished socket, with exceptions.
Each exception left a narrower loss: [an idle flow](bugs/lost-tracking-entry-resets-a-flow.md), then [a restart](bugs/restart-forgets-a-lost-tracking-entry.md), then [a half-close](bugs/expired-entry-ends-a-half-closed-flow.md).
A restarted agent also [guessed `SND.UNA`](bugs/ended-backoff-ends-a-closed-socket-early.md) from the time of one retransmission. A wrong guess acknowledged bytes that nobody held, and its other branch ended closed sockets earlier than Linux.

## The rule

A socket is direct or translated, and its slot says which. A translated one's flow ends by FINs, an RST, an entry that has seen an RST, or `user_timeout`. The agent acknowledges a byte early only if it holds everything from `SND.UNA` on.

The flag reuses the byte that 0.3.1 set for a lost entry, with the same effect there, so a rollback needs nothing. An older slot lacks it, and gets it at the first check that finds the entry.

## When to learn the location

| option | result |
|---|---|
| Translated until a check after 1 s finds the socket | Not built. It writes each slot once more, and the peer of a young direct socket that ends while no agent runs is not reset. |
| Direct until a check finds an entry | Not built. A young translated flow keeps the old bug. |
| **One lookup in the handshake, before the slot is written** | No unknown state and no further write. |

The lookup's cost did not show beside the noise. These are the agents' CPU microseconds for each of 10,000 short connections, in alternating runs of test builds at a load average of up to 60 on 32 cores:

| agent | before | with the lookup |
|---|---|---|
| backend | 122, 115, 108 | 119, 106, 108 |
| client | 96, 93, 84 | 92, 85, 86 |

## The same inference at the start

A new agent resets each socket on an inner address that has neither a flow nor an entry. The tests lost entries only for a container, so the first version kept that.
A trial with `conntrack --flush` during a restart then lost 5 of 5 connections of the host's own, translated by DNAT. Such a socket is now spared if it has the opener's address and port of a translated flow.
That misses a socket whose source port the NAT had changed, which would not have got that port again either.

## The agent's own probes

Without an entry, the host resets the answer to the agent's keepalive, which no plain connection would have sent.

| option | result |
|---|---|
| Withhold such answers from the kernel | Not built. They look like window updates, and they refresh the entry. |
| **Deliver them, and ignore the host's RST if the segment told the socket nothing** | Kept, for a socket that can still send. After its FIN the RST counts, so that a peer that never closes holds no public port for ever. |

**A wrong first version** also ignored the RST when the peer's ACK was behind the socket's `SND.NXT`. In [an upgrade from 0.3.0](bugs/closed-sockets-lost-at-a-restart.md#the-upgrade), 46 clients of vanished sockets then hung instead of being reset.

## Early ACKs for translated sockets

Deleting all of them would remove about 80 more lines. But a container's closed socket would then lose its data after 102 s of an outage, whatever `user_timeout` is, which the manual promises and `closed_socket_behind_the_hosts_nat_keeps_its_data` checks.
They stay where `SND.UNA` is certain: from the peer's ACK, from the slot, or from two retransmissions of one segment with no ACK between them. Only the guess from one retransmission is gone, with its ICMP errors.

## Cost

- If a translated socket ends and its entry is gone before an agent looks, its peer waits until it sends, as it does without agents. An entry remembers an RST for 10 s.
- A new agent that sees only one retransmission no longer keeps a closed socket beyond Linux's limit.
