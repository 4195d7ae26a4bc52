# Moving or removing a service address stalled its plain flows

**Found by** an independent model tester. A reload changed a service's port, and 10 of 10 plain flows carried nothing and got no reset.

**Cause.** A gateway checks each plain segment against the current addresses.

**Fix.** A reload in which a service loses one address and gains another is refused while a backend may hold its plain flows. A start keeps the former address. Keeping both failed: the next gateway then saw only a removal.

**Open.** A removal alone is accepted, and stops those flows. Backends count flows by service and not by address. So a refusal would make one address of a busy service impossible to remove,
and an address that was kept for its flows would never be released. Either needs a count for each address in the heartbeat, which was not built.

Tests: `service_with_plain_flows_moves_to_another_port_neither_by_a_reload_nor_by_restarts`, and `known_issue_removed_service_address_keeps_its_plain_flows` for the rest.
