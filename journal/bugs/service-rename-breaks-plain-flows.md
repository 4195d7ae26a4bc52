# A reload with another service name broke plain flows

**Found by** three independent model testers. After a reload gave an address another `name`, its plain flows stalled at once (40 of 40), or were reset after a gateway's death.

**Root cause.** A gateway authorizes a backend's segments and finds candidates by the address's current name. It keeps nothing about a plain flow, so it cannot know the name at the opening.

**Fix.** The reload is refused while a backend reports both a threshold and connections for the old name. It first waits a heartbeat period and a quarter, since the flows of the last second
are in no report yet. A threshold alone lasts 2 minutes beyond the last flow, and would block the switch of an idle address.

**Not taken.** Former names in memory would be lost at a restart, and would let the former backends get the new service's segments.

**Cost.** Such a reload takes 1.25 s longer, and is impossible under plain load. A connection that opens in that time on an otherwise idle service can still stall, unless `access = "inside"` was set first.

[A restart](restart-applies-a-refused-change.md) is checked against the running gateways.

Test: `address_passes_to_another_service_only_after_its_flows_have_ended`.
