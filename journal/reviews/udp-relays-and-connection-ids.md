# Review of the fixes for relays, source affinity, connection ids and UDP tables

An independent model tester read these changes, and ran the unchanged programs in network namespaces, with debug builds on a busy machine. Clients and servers imitated the headers of DTLS and QUIC. All sites were small.

## What was tried

A *record* is a run of 100 s with four gateways and four backends, about 48,000 datagrams and 3,700 connections. It checks the backend of each request, for tuple, DTLS, QUIC and source affinity. Clients change and swap ports throughout.

| case | result |
|---|---|
| Each gateway lacks an unrelated host. | [A regression](../bugs/unrelated-hosts-block-new-udp-flows.md). Fixed, except with wildcard credentials. |
| Clients of one address, or a partial partition, after a backend's silence | [Clients stayed at the wrong backend](../bugs/rechecks-leave-clients-at-the-wrong-backend.md), fixed. |
| Four records with cuts, kills, pauses, drains and restarted agents, three with XDP | In one, [drains moved sources](../bugs/drain-moves-sources-of-a-missing-backend.md), fixed. |
| Five records after these fixes, three with XDP | No wrong backend and no duplicate. Up to 2.4% of the datagrams were lost. |
| Three records in which each process starts as 0.4.0 or the new version at random | No flow or connection id moved. In the two with cuts, `source-affinity` failed, as in 0.4.0, and one drain each took over 20 s. That was not traced. |
| The load checker with XDP and mixed versions, twice: TCP and UDP, inbound and outbound, IPv4 and IPv6 | No violation in 19,767 TCP flows and 24,253 datagrams. |
| The same with only the new version, and also outages and cut zones | No wrong answer. Two plain flows were 17 s late after an outage of 10 s, which was not traced. |
| Servers answer with mutated and truncated handshakes, during two records. | No process exited. By the code, `HandshakeId::parse` has only checked accesses. The fuzz target now calls it. |
| The scripts of lost relays and of a shared QUIC socket, with XDP | They pass. |
| `RecentMap` and the count of idle flows | Only read. No fault was found. |

## Changed tests

| test | verdict |
|---|---|
| `relays_prefer_the_peers_that_the_gateway_hears`, removed | Right. Its successor requires 0 late requests instead of 15 in the same case. |
| `no_relay_goes_to_an_unreachable_peer`, `new_gateway_keeps_source_affinity_if_it_hears_a_backend_late` | Former expected failures, at least as strict. |
| `id_of_another_backend_follows_only_a_handshake_in_progress`, replaced | Right. It asserted the bug, and its successor has the same cases. |
| `open_connection` | The server's announcement is needed. But a search gives the same deliveries, so nothing checked that the agent reads it. It now requires that the first id needs no query. |
| `connection_returns_to_its_backend_after_a_restart_of_either_claimant` | As strict. A handshake no longer makes a second claim, and `move_during_silence` asserts that the silence does. That is the limit below. |
| `tuple_keeps_its_latest_ids_until_they_are_idle` | As strict, for the documented limit of 256. A new test covers the 16 idle ids. |
| `relay_group_names_only_endpoints_without_a_lease_here` | Only an argument has changed. |
| The new reachability matrices | They cut only backends, and drain no gateway, which hid two of the bugs above. |

## The limit of connection ids

Backend A falls silent, and a packet with an id that no other backend knows arrives on a tuple of backend B.

1. A is paused. The id is A's, and its client has moved to that tuple.
2. A is dead. B's client has changed its id, inside its encrypted connection.

Only A has a record of its ids, so every other node has the same state and input in both executions. The first forbids delivery to B. The second requires it, since the flow is established and its backend runs.
Refusing new connections affects neither. Waiting is wrong in the second, as A never returns: it would stop an established flow for `holder_timeout` after any backend's crash, against the promises of affinity and recovery.

So the limit holds **while A is silent**. The tester first took DTLS 1.2 for an exception, since it has no message for a new id. But RFC 9146, section 3, negotiates the id afresh in a renegotiation, whose records are encrypted, so the second execution exists there too.

The proof does not cover the time after A's return, when A can be asked. The limit also included the packets before a recheck, and a silence beyond `holder_timeout`. Both are now known issues with expected failures.

## Not tried

- Hints lapse while most of over 256 endpoints are partially reachable. That has no test.
- By the code, a gateway that does not hear one peer takes an endpoint that another peer lacks for fully reachable, and does not report it.
