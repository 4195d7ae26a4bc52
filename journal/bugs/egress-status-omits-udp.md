# The egress status omitted UDP and ping

**Found by** an independent model tester. A host's UDP flows had exhausted its block, while `status` and the `egress_*` metrics showed no port in use and no refusal.

**Cause.** Only the table of plain TCP flows counted its ports for the heartbeat.

**Fix.** The table of mappings has a second such count, and the heartbeat has their sum for each public address. A block's use is the highest of TCP's toward one server, the queries' toward one server, and the other sockets' ports, each of which is taken toward all servers.
A pass over the mappings for each heartbeat was not built, since there can be 131,072. Separate counts for each protocol would need a new field and new labels.

**Cost.** A hash update when a mapping opens or ends, and none for a datagram. That was not timed. Each refused datagram counts as a refusal, and a host of version 0.4.0 still reports only TCP.

**Tests.** `gateways_count_udp_mappings_and_their_refusals` was an expected failure. `usage_counts_a_sockets_port_once_toward_all_servers` is new.
