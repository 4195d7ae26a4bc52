# `source-affinity` ignored a backend that only peers heard

**Found** as a known issue of a gateway's start. An independent model tester showed that it needs no start: while one gateway lost a backend's packets for 8 s, 1,688 of 3,053 connections of one source reached another backend.

**Cause.** Placement ranked only the backends in lease, and skipped one from its first missed heartbeat.

**Fix.** The ranking also has the backends that [peers report](relayed-udp-flow-reopens-at-another-backend.md), with their weights, and those whose lease ended less than 1.5 periods ago, by when a report arrives. If one of them ranks first, the gateway relays the SYN or the datagram. An overdue backend keeps its sources.
After a start, reports may lag for a lease, since endpoints still count the former process. So the gateway then relays all sources while a ready peer has more endpoints.

| option, none of them built | why not |
|---|---|
| Relay all sources while a peer has more backends | After each death, all SYNs of the service would go to the last gateway with that lease |
| Use the existing hints, which have only ids | An endpoint that the gateway has never heard may be no backend, or the heaviest one |
| Skip a backend once a second gateway finds it overdue | Wrong for 2 s whenever two gateways lose it together |

**Cost.** The sources of a dead backend get another after 4.5 periods, and no longer at its first missed heartbeat. Other sources do not wait. The XDP program leaves such a UDP service to the workers while a backend is missing.
A peer of version 0.4.0 reports no offers, so the fix is complete only once all gateways have it. It also lapses while most of over 256 endpoints are partially reachable, or beyond 1,024 offers. An unreachable backend that has just started is unknown until its second heartbeat.

**Tests.** `no_reachability_matrix_changes_the_backend_of_a_source`, `sources_keep_a_heavy_backend_that_a_restarted_gateway_has_never_heard` and `plain_peer_keeps_its_backend_at_a_gateway_that_loses_it` failed before. `new_gateway_keeps_source_affinity_if_it_hears_a_backend_late` was an expected failure.
The tester's script now shows 0 of 1,557 connections at another backend, 0 of 3,191 with the loss of 8 s, and 0 of 2,525 without the restart.
