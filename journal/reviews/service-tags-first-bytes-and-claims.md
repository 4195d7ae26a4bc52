# Review of the fixes for service tags, first bytes, connection ids and UDP status

An independent model tester read these changes, and ran the unchanged programs in network namespaces, with debug builds on a busy machine. All sites were small. Clients and servers imitated the headers of QUIC.

## What was tried

| case | result |
|---|---|
| A rolling upgrade from 0.4.0 and back, of four gateways and six TUN agents: gateways first and agents first, each with and without XDP. The load had TCP and UDP, inbound and outbound, cookie servers and wildcard credentials. | The load checker found no violation in 13,667 TCP flows and 92,090 datagrams, of which 213 had no reply. One more with XDP, after the fixes below and on a busier machine, had none in 2,589 flows and 14,552 datagrams, of which 341 had no reply. Its load ended before its last restarts. |
| A backend returns to 0.4.0 under datagrams without affinity. | [A regression](../bugs/rollback-takes-service-tags-for-lifetimes.md), fixed. |
| Four restarts swap the ports of two services without affinity. | No datagram reached the wrong one, with and without XDP, before and after that fix. With 0.4.0, 115 of 16,104 did. |
| A cookie server at a round trip of 700 ms aborts on each request. | It read each once, also if the agent restarted 30 ms after the request. After an earlier restart it [read each twice](../bugs/restart-forgets-a-distant-server.md), which is fixed. |
| Clients change their ids, with each mix of versions. | Single packets arrived, also while another backend died. [Bursts were cut](../bugs/search-drops-each-burst.md), which is fixed for new gateways. |
| The scripts of a silent backend's ids, unrelated hosts with wildcard credentials, a restart between DNS answers, and exhausted UDP ports, with XDP | They pass. |
| Over 256 partially reachable hosts with wildcard credentials, in the simulator | New flows are dropped. The journal said so, but the row had been deleted. It has a row and a test again. |
| Duplicated DNS answers, and the containers' second set | Only read. By the code, a connection that is idle for 150 s soon after a FIN or a stray RST has no element until its next data. That matters only if its tracking entry is then deleted too. |

Each bug has its journal file. The slot and both frames are in `golden/`, but the last entry of a complete `PartiallyReachableOffers` has no line of its own. It has the layout of an offer. No replaced mechanism was left.

## Changed tests

| test | verdict |
|---|---|
| `id_that_changes_beside_a_dead_backend_stays_and_its_rechecks_end` | Right. The dead backend's claims can last that long. It still checks each delivery and the end of the rechecks. |
| `first_id_that_the_handshake_has_not_shown_stays_with_its_backend` | Right for the queries, but the wait left no test of a pause at new gateways, which hid the cut bursts. `burst_with_a_changed_id_is_delivered_by_new_gateways` covers that. |
| `first_packet_after_a_silence_*`, `connection_returns_to_a_backend_*`, `duplicated_answer_*`, `data_after_a_fin_*`, `gateways_count_udp_*`, `flows_open_while_*`, `sources_keep_*` | Former expected failures, at least as strict. |
| `datagram_without_affinity_does_not_reach_*` | It would also pass if every datagram were dropped. `tagged_datagram_gives_*` and the other UDP tests require their delivery. |
| `assert_restored_flow_withholds_its_reset` | As strict. It passes the saved value itself, so no test covers the TUN agent's two calls. The distant server's script ran through them. |
| The mappings' unit tests, the XDP fixture, the dissector's list of types | Only inputs have changed. |
| `containers_connections_keep_their_paths_*` | Stricter, with its last step again. |

## The limit of a cookie server that aborts

It holds. After a silence, the host cannot tell a lost request from a lost ACK. The first needs another copy, and no finite wait makes that safe in the second, where the RST can be lost or late too. Refusing new connections changes neither.
The control has no Pumice process, and passes only if a second connection delivers the request. It covers a lost ACK. To the client, a late one is the same.

The margins differ. Pumice repeats 250 ms after the handshake's duration, and Linux after at least two round trips. So on a long path, a shorter delay suffices with Pumice. Any timeout has such a delay, and a longer one would slow the recovery from a gateway's death.
The limit does not cover a copy that is repeated without any loss or delay. Both such cases are known issues: a round trip of over 3.25 s, and a flow from before the upgrade.

## The limit of a late UDP reply

It holds, by its control. The masquerading rule names the router's device toward the server, the second socket sends nothing, and it receives the reply. The kernel finds a socket by the port alone, and the socket can change after any check by an agent.
Pumice's window is longer: a mapping lasts 120 s, as RFC 4787 requires, and Linux's default is 30 s until the flow has had a reply. The recorded delay of 12 s is within both.

## Not tried

- The budget of searches. By the code, a worker makes 200,000 queries a second, so with 1,000 backends it passes 200 packets a second that follow a pause on a provisional claim.
- Mixed versions in a partition.
