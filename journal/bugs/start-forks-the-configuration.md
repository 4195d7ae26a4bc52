# A start forked the configuration, or a late copy undid it

Found by independent model testers on real processes, and by one of a million seeds.

| how it showed | cause | fix | test |
|---|---|---|---|
| Gateways started from a backup with an edited file. The result conflicted with the backend's copy, and an applied address refused 5 of 5 connections. | Restored state skipped the wait for copies. | The file waits for the [discovery](../startup-discovery.md). | `entries_do_not_depend_on_when_copies_arrive` |
| The same without state, if the copy was over 2 s late. The old side could win, and every update was refused. | A late copy was joined without the file's merge. | The gateway applies its file to the copy, as it would have in time, and commits a child of both. | the same, and `late_copy_from_before_a_changed_file_does_not_undo_it` |
| A late copy removed an egress rule that had opened flows meanwhile. 10 of 10 got neither data nor a reset. | The copy descended from the gateway's generation, and had long released the rule. | A child of the copy retires each such entry that an endpoint in lease may use. | `late_copy_retires_a_released_rule_that_has_opened_flows_meanwhile` |
| One gateway's file had no shared keys. 15 of 18 first starts had a conflict. | That file became a generation 1 too. | It stays provisional until a copy or an update arrives. | `file_without_shared_keys_yields_to_any_other` |
| An agent with only UDP flows restarted while all gateways were down. The cluster returned to generation 1. | It read its saved copy only if it had restored a TCP flow. | UDP entries count too. | `agent_with_only_udp_flows_restores_the_configuration_after_its_restart` |
| A restarted gateway refused an applied service for some milliseconds, which reset 6 to 12 of 5,000 clients of `connect`. | Refusals did not ask whether the configuration was current. | During the discovery or a fetch, the opener is sent to another gateway instead. | `gateway_that_may_be_stale_refuses_no_connection` |
| Workers started under the file's keys although the saved configuration was loaded. With a lifted revocation in the file, 300 of 300 flows were reset. | Restoring published no snapshot. | It does, and that reset needs a [current configuration](stale-gateway-enforces-a-lifted-revocation.md). | `stale_gateway_ends_no_backend_whose_revocation_is_lifted` |

## Options for late copies

- **Rebase at every fork.** Two gateways with different files would each apply theirs to the other's, for ever. So the copy must be the earlier side: it has a higher generation, is not from a file, or comes from an unregistered endpoint that is older than the gateway. Any other fork stays a conflict.
- **Add the retired entries without a generation.** They are outside the version, so neither peers nor endpoints would fetch them.
- **Find the released entries by their ids.** An id depends on the generations in between, so a gateway that skips one would retire a second copy of an entry. It compares service addresses and port ranges instead.

A late copy costs up to two generations. Once an operator has made a change on top of the start, a late copy with other changes is a real conflict.
