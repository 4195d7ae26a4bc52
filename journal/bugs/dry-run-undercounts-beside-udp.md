# A dry run counted too few flows on hosts with UDP

**Found by** a tester: `FLOWS AT MOST` was 0 with 20 live TCP connections, or with 20 outbound UDP flows. The removal of a UDP address, which ends its flows at once, printed no count.

**Root cause.** The estimate was a host's `flow_count` less the counts of its other offers. `flow_count` has only TCP, but the offers include UDP, and a heartbeat said neither which offers those are nor how many outbound UDP flows the host has.

**Fix.** A heartbeat and a service table's row have the protocol of each offer, and a heartbeat has the count of outbound UDP and ping flows. Only TCP offers are subtracted, and an egress rule adds that count. A removed UDP address with affinity is listed in the state `reset`.

**Rejected.** Taking an offer's protocol from the configuration needs no wire change, but is wrong while a service changes its protocol, and cannot detect a backend with the wrong one.

**Limit.** A service table refreshes the counts of 512 rows in each 0.8 s, so the estimate for a host with thousands of services can rest on counts that are several seconds old.

Test: `dry_run_counts_the_flows_of_a_host_with_both_protocols`.
