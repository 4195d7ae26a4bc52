# Retired entries ignored protocols

**Found by** two independent model testers, on real processes.

| trigger | 0.4.0 | now |
|---|---|---|
| One change removes `"udp"` from a rule and narrows its `destinations`, or follows a change of its `public`. | 10 of 10 UDP flows still passed after 20 s, and after restarts. | 0 of 10 |
| A rule's `public` changes while sockets send UDP to a prefix that also has a route. | 20 of 20 sockets got another address at once. | 0 of 20 |

**Cause.** A reservation was written for TCP. It had no protocols, so a retired one authorized all. It also left out routed destinations, although only TCP uses routes.

**Fix.** A reservation has a set of protocols. A rule with UDP or ping has a second reservation, without TCP, for its routed destinations. Those come last, so every entry of 0.4.0 keeps its id. The set is stored in the entry's selector, since 0.4.0 refuses any new field of the JSON.

The hard part is which retired entries lose a protocol, since rules have no names.

| option | why not |
|---|---|
| Only the rule with the same public address counts | It misses a change of `public` just before the removal. |
| Intersect with the protocols of every rule of the host | A host often has a UDP rule for its resolver and a TCP rule for the rest. Removing the first would end its flows instead of retiring them. |
| **Remove what a rule loses to its successor** | Chosen. A successor has the rule's public address, or is a new rule for its hosts. An entry whose address no rule has any longer follows every rule of its hosts. |

**Cost.** Removing UDP from one rule also ends the UDP flows that its hosts still have on another, removed rule. A TCP-only rule that returns a retired block to its host counts as a removal of UDP. A gateway of 0.4.0 that signs a copy again drops the sets, and its entries then carry every protocol, as before.

Tests: `config/store/tests/egress.rs`, with the property `every_flow_keeps_its_owner_and_only_a_conflict_adds_a_second`, and `retired_entries_of_tcp_have_the_ids_and_refusals_of_the_former_release`. They were written with the fix, so the failures in the table are those of the testers' scripts.
