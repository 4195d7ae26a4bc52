# Moving or removing a service address stalled its plain flows

**Found by** an independent model tester. A reload changed a service's port, and 10 of 10 plain flows carried nothing and got no reset.

**Cause.** A gateway checks each plain segment against the current addresses.

**Fix.** A reload that removes, moves or renames an address is refused while a backend may hold plain flows on it. A start keeps the former address. After a move it keeps only that one, and after a removal it closes it to outside clients.

Backends counted flows by service, so a refusal would have made one address of a busy service impossible to remove. A heartbeat now has a Bloom filter of the addresses in use. A false positive only refuses a reload.

**Not taken.** Keeping a removed address until its flows end would need no refusal, but the settings in force would differ from the file after a successful reload.

**Cost.** 16 bytes in the heartbeat of a backend with plain clients, and a map update for each such flow's start and end; not measured. A reload that used to succeed is refused. Backends of the previous release count for every address of their service.

**Egress rules.** Removing one stalled its flows too. The filter now also has the public address of each outbound flow, and the same refusal applies. A host of the previous release cannot say which rule its flows use,
so it counts only until the rule drains. Otherwise its other flows would block the removal for good.

**A late report.** A flow that opened after the last heartbeat, or through a gateway that reloaded later, was not seen. A heartbeat at each new address would only shorten the first interval. Instead a gateway remembers for `holder_timeout` what it has removed,
and restores it, closed to new plain flows, once an endpoint reports it. The reload has succeeded by then, so `settings_not_applied` reports the difference. An address has one name, so a former name is not restored over flows of the new one.

Tests: `service_with_plain_flows_moves_to_another_port_neither_by_a_reload_nor_by_restarts`, `service_address_with_plain_flows_is_removed_neither_by_a_reload_nor_by_restarts`, `address_without_plain_flows_can_leave_a_service_that_has_some`, `removed_egress_rule_keeps_its_plain_flows`, `egress_rule_is_removed_once_its_flows_have_ended`,
`plain_flow_that_opens_just_before_the_removal_of_its_address_is_kept` and `egress_flow_that_opens_between_two_gateways_reloads_keeps_its_rule_at_both`.

The heartbeat first had `max_leased_count` and `plain_addresses` as two optional fields in a row, so a count of 0 would have shifted the filter into its place. Senders avoided that value, but `datagrams_parse_and_round_trip` failed. The second is now nested in the first, with the same bytes.
