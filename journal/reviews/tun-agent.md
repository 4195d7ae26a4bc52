# Review of the TUN agent's fixes after 0.4.0

By an independent model tester, on Linux 7.3, with the real programs and 0.4.0 as a control.

## Finds

| find | state |
|---|---|
| The table for containers drops incoming connections under `src_valid_mark` | [fixed](../bugs/container-table-takes-other-traffic.md) |
| firewalld's reverse-path rule drops containers' replies | fixed, same entry |
| The container rules overtake the host's own policy rules | fixed, same entry |
| They take the plain clients of a gateway on that host | fixed, same entry |
| A removed container's flow resends for ever | [fixed](../bugs/removed-container-resends-for-ever.md) |
| The table takes established connections that were not tracked | [open](../bugs/container-table-takes-untracked-connections.md) |

All six were regressions.

## Changed tests and limits

| subject | verdict |
|---|---|
| `find_resend_start` and `each_ack_of_a_filled_gap_makes_the_next_part_of_a_packet_due` send each segment twice | As strict for retransmissions. That a first transmission fills a gap was the bug, and the new property asserts the opposite. |
| `agents_raise_the_default_limits_of_closed_sockets_until_the_last_has_stopped` | Stricter, by one setting. |
| `defer_accept` | The same call, through a helper. |
| `default_route_takes_a_later_container_and_outlives_a_reload_of_the_firewall` | It waited for the table before it sent, so it could not show the gap after a flush. It now sends while the agent is paused. |
| `lost_end_of_a_response_arrives_without_sack` | It passes without the fix, as its author says. It is a guard. |
| [The limit for a flap of the device](../bugs/device-flap-resets-container-flows.md) | The proof holds. With Linux alone, a prefix route and a default route alike, 0 of 10 pushes arrived after a flap or `conntrack -F`, and 10 of 10 connections survived if the container sent first. No test asserts the loss. |
| The fallback for Linux before 6.9 | It was never run, served most supported kernels, and kept a weaker promise. One path replaces it. |
| The detection of forwarding and tracking | It is no plumbing: it decides whether the agent may turn on tracking. Its delay of 0.5 s had no record, and is a known issue now. |
| The 0.5 s after a wider ephemeral range | The journal records it. It shares that known issue's cause and row. |
| The rules of a device that is deleted while no agent runs | It had no record, and is a known issue now. |

## What remains on the host

The comparison covered rules, static routes, nftables and the three settings, with a default route and a container.

| after | remainder |
|---|---|
| a stop | none |
| a kill and `agent cleanup` | none |
| a kill, the device's deletion and `agent cleanup` | The rules, the table and the settings. The next start and stop removes all but the settings. |
| a rollback to 0.4.0 and a stop | The table and two rules for each IP version, as docs/agent.md says. Connections take their former path. A later agent removes the table, but not the rules. |

A file from `nft list ruleset` that includes the agent's tables fails to load as a whole while the agent runs. A firewall rule that names the uplink no longer sees containers' connections. docs/agent.md says both.

## What held

- An upgrade from 0.4.0 and a rollback kept a container's connection on its former path, and one through the cluster.
- Behind a bridge, TCP, ping and datagrams of 100 and 3,000 bytes had the egress address over both IP versions: with a strict `rp_filter`, after rules like those of `wg-quick`, and after a restart, a rollback and an upgrade. The repairs came to rest.
- 96 sockets of a host and its container wrote up to 150 kB and closed in an outage of 30 s, with 5% loss and a device that carries UDP. Every byte arrived, also across a restart, a rollback and (for the host's sockets) an upgrade in the outage. The median came 0.2 to 0.4 s after the outage, and the last 8.5 to 16.3 s, in one run each.
- A checked load of 3,687 TCP and 2,684 UDP flows, through 29 network and endpoint faults, had no violation.
- The lookup of translated sockets, the extension of tracking entries, the queueing discipline and the tunnel checksum were read, with no find, and got no new scenario.

## A cost

With 500 routed prefixes, the host had 6,004 rules instead of 2,004, and one route lookup took 102 µs instead of 37 µs, in one run each on a loaded machine. A restart took 0.06 to 0.09 s instead of 0.04 s.
