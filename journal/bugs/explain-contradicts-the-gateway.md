# `explain` contradicted the gateway

**Found by** an independent model tester.

| case | answer | cause | fix |
|---|---|---|---|
| An agent's connection, while `[public]` has no address of its IP version | `forwarded`, and every connection was refused | The prediction ended before `pick_public_address`. | It calls that too. |
| An outside ping of a service address | `refused`, and the gateway answered | Only an inside sender's ping was compared with the cluster's addresses. | Both are. |
| Outside UDP from an endpoint's inner address, or an unroutable one | `forwarded`, and the gateway dropped it | The test was part of `admit_outside_packet`. | Both call `has_forbidden_source`. |
| An IPv4-mapped address, as a dual-stack server logs it | `no egress rule assigns` | It was looked up as IPv6. | `/explain` and `/owner` convert it. |

**Tests.** `explain_applies_the_rules_of_the_data_path_to_pings_forged_sources_and_mapped_addresses`, `explain_refuses_an_agent_if_the_pool_has_no_address_of_its_ip_version`.

**Open.** For an inside host's UDP socket, it named the wrong backend for 15 to 17 of 20 sockets. The agent gives the socket a random port, which the gateway hashes and `explain` cannot know. Either the agent must keep the socket's port toward services, which changes the rules for reusing ports, or the API needs an outcome without a backend. Neither was built. `known_issue_prediction_names_the_backend_of_an_inside_udp_socket` shows it.
