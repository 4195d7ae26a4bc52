# Review of the fixes for first bytes, readiness, UDP port reuse and health

An independent model tester read these changes, and ran the unchanged programs in network namespaces, with debug builds on a busy machine. XDP and Kubernetes were not run.

## What was tried

| case | result |
|---|---|
| An endpoint stops while an RST is withheld. | [A regression](../bugs/stopping-endpoint-drops-a-withheld-reset.md), fixed. |
| One backend of `serve` loses its name server. | [A regression](../bugs/serve-stays-healthy-without-its-name-server.md), fixed. |
| The TUN agent restarts while a gateway delays first bytes. | [Requests were repeated](../bugs/restart-forgets-the-deadline-of-first-bytes.md). Fixed for unanswered flows. |
| A restart swaps two services' ports under load. | [Connections reached the other service](../bugs/connection-reaches-the-service-that-took-its-port.md). Fixed for plain clients. |
| UDP `serve` restarts before slow replies. | [24 of 3,004 reach another client](../bugs/udp-serve-delivers-to-another-client.md). A known issue. |
| Clients abort after a repeated request, also just before the agent is killed. | All 20 servers are reset. |
| Connections idle for 25 s, and send their first request as a gateway dies. | Answered within 0.32 s. |
| A gateway returns unable to send, or to receive on both ports. | No 200 and no `READY=1`. Version 0.4.0 answered 200 for a second when it could not send. |
| It returns unable to receive on one port. | Ready after 2.1 s, and it carries 20 of 20 flows. |
| It returns just after a backend's death. | Ready after 2.1 s. Version 0.4.0 took 0.4 s. |
| Two gateways and two TUN agents go from 0.4.0 to the fixes, back and forth again, in 12 restarts. TCP and UDP, IPv4 and IPv6. | No flow moved or stalled. With one healthy backend no flow reached the other, and with none every flow opened. |
| The untraced lost response after a wait of 8 s at a full accept queue | Such flows are reset: 0, 1 and 6 of 400, and 13 failed with 0.4.0. That fits the documented limit of a handshake as cookies begin, but no capture confirms it. |

## Changed tests

| test | verdict |
|---|---|
| `fin_of_a_plain_server_is_acknowledged_when_a_resent_request_has_expired` | Right. The old one required the ending that lets a copy follow. The 10 ms remain for the client, and for the server after the deadline. |
| `abort_is_sent_when_a_resent_request_has_expired_and_is_repeated` | Right, for the same reason. It covered no stopping endpoint; `leaving_host_sends_its_withheld_reset` now does. |
| `gateway_reports_readiness_only_when_the_link_is_up` | Stricter. It also polls `/ready`, and restores the link only after the second in which the old code passed. |
| `wait_for_dead_endpoints_and_silent_peers_is_bounded` | As exact, for the new bound. The cost is recorded. |
| `anycast_packet_is_relayed_one_hop` | Only its set-up is longer. |
| `new_gateway_keeps_source_affinity_if_it_hears_a_backend_late` | Its delay went from 0.3 to 2.5 s, which left the failure at 1.5 s without a test. A later fix has removed that, and the test now has 1, 1.5, 2 and 2.5 s. |
| `query_ends_five_seconds_after_its_last_datagram_however_many_answers_it_has` | Right. The two tests of reclaiming keep the rule of 1 s. |
| `flood_evicts_only_new_clients` | As strict: it asserts the exact sessions. Its clock now avoids a flood within 5 s, whose refusal the test of the eviction order asserts. |
| `consecutive_replies_share_entries_that_end_with_their_records` | As exact, 200 ms later. |
| `partition_resets_no_live_plain_flow_within_holder_timeout` | Right. The reset of a live flow is now an expected failure. `plain_resets.rs` and `evictions.rs` still require the reset after `holder_timeout` for a silent holder. |
| `gateway_and_endpoint_that_missed_a_rotation_reset_no_flow_of_the_cluster` | As strict for one rotation. For two, a reset fails with another message than the expected one, so it is still caught. |

## Remaining gaps

| gap | verdict |
|---|---|
| UDP `serve`: a datagram after 30 s of silence reaches another client. | A limit. Linux behind nftables did the same for 16 of 16. |
| A duplicated DNS answer frees a port of a full block. | A bug, now with an expected failure. |
| A check that the upgrade from 0.4.0 adds counts as passed. | A bug, now with an expected failure. Ignoring the old flag would fix it, but would briefly withdraw every upgraded backend, and a service could then fail open. |
| A check without last addresses resets connections. | A bug, fixed. |
| A gateway of 0.4.0 places flows on an unhealthy backend. | That release's bug. The backend must accept them, or failing open would break during an upgrade. |
| A server aborts while a repeated copy is on its way. | A limit, by reading: no host can recall a copy, with or without Pumice. `docs/guarantees.md` had omitted it. |
| A hung server is not noticed while its host has no ephemeral port. | A recorded cost. `serve` then takes no connection either. |
| [A payload reaches its tuple's former holder](../bugs/payload-reaches-a-tuples-former-holder.md). | A limit. The proof holds with the two additions in its file. |

## Leads that were not run

- Flows of UDP services with and without affinity cannot share a batch of the state file, so alternating ones take a slot each. At 100,000 batches, the short ones are displaced first.
- With a full table of mappings, each refused flow searches up to 4,096 entries.
- Two `serve` processes with one UDP server do not know each other's closed ports.
