# `flow-log` named the wrong host, or denied an open flow

**Found by** independent model testers, except where marked.

| symptom | cause | fix | test |
|---|---|---|---|
| 40 of 40 open plain flows were `closed earlier`. | A plain flow's session is the same for each use of its tuple. | The query groups plain records by host, and starts a flow at each `opened` that is no retransmission. | `plain_flows_on_one_tuple_are_separate` |
| A stale flow that sent once was `held`, and the real holder was missing. | Any first record ended the previous flow. | Only an acceptor's records do. Without an opening record a flow is `possibly held`, and so is the one that it may have replaced. | `stale_flow_without_an_opening_record_ends_no_other` |
| After a route's change, only the later of two live flows on a tuple was named. | Each acceptor keeps only its own tuples apart. | A flow ends only those of its acceptor. | `flow_of_another_acceptor_ends_no_other` |
| By reading: a clock offset could hide an open flow behind its short predecessor. | Records were ordered without the tolerance. | Openings within it have no order. | `clock_offset_within_the_tolerance_hides_no_open_flow` |
| A moved device's address depended on the order of the files. | The first record read was kept, and migrations were not logged. | They are, and the query takes the address at the time. For older logs it lists both. | `device_is_named_by_its_address_at_the_time`, `migration_is_reported_with_the_new_address` |
| 10 of 10 closed flows stayed `held` after a failover. | Packets that had waited for a recovery were not logged. | They are. | `fin_that_waits_for_a_recovery_is_reported` |
| Rotated and compressed files were skipped silently. | Only `*.jsonl` was read. | It reads rotated files, gzip and subdirectories, refuses other formats, and warns of other names. | `rotated_files_are_read_or_refused` |
| An IPv4-mapped address, or a plain flow's backend port, matched nothing. | Addresses were compared literally. | They are canonical, and a recorded port 0 matches any. | `addresses_match_in_the_form_that_servers_report` |

The obvious rule for the stale flow, that it never displaces an opened one, is wrong too: the same records arise when the later flow is live and its opening was on a destroyed disk.
`holder_follows_from_starts_and_ends_in_any_order` expected `held` in that case, and now expects `possibly held`.

`open_flow_is_always_listed_and_no_other_is_held` checks 20,000 random histories with lost records, clock offsets and stale senders against the truth. It showed that the first version of this fix still omitted an open flow in one case and named a closed one in another, both by ordering two records without the tolerance.

A migration is a `recovered` record with a further field, because earlier readers count an unknown event as damage. In their logs, a move that no later record shows cannot be known.

**Cost:** one record for each migration, the dependency `flate2`, and a query keeps the records of its public address and port in memory.
