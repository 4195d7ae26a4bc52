# A reload merged part of a file, and recorded all of it

**Found by** an independent model tester, on real processes. Four triggers had one cause.

| trigger | result in 0.4.0 | now |
|---|---|---|
| A gateway is down while a file adds a source to `allowed_sources`. The next file removes it and adds a service. | The returning gateway applied only the service, and its peer then skipped the file. The source made 10 of 10 connections. | 0 of 10 |
| One side of a partition reloads a revocation, and the other gets two applies. An unrelated edit is then reloaded. | The reload ended the conflict without the revocation. The revoked backend got 19 to 23 of 40 connections. | 0 of 40 |
| All gateways reload a file without shared keys, and then a complete file that lacks a service. | Exit status 0, and the service stayed. | Refused, naming the service |
| `apply` sets `fail_open = false`, and a reload adds a second address of that service. | `fail_open` was gone from both. An unhealthy backend got 20 of 20 connections. | Refused; 0 of 20 |

**Cause.** `Generation::merge_file` applied the difference from one gateway's previous file, and then recorded the whole file as applied. Nothing checked the result. In the last case the result was not even the stored one: `fail_open` belongs to a name, but is stored for each address, and the last address won.

**Fix.** A generation that a file makes records exactly that file. The change is the difference from the cluster's latest file, and each entry that it alters must be one that this gateway's own file has changed. Otherwise the reload is refused. A reload ends a conflict only if its file becomes the cluster's. A result in which one address overrides another's values is refused too.
A gateway whose start was refused forgets the refusal once a peer has applied the same file, so a rolling restart needs no further reload.

| option | why not |
|---|---|
| A start skips a file only if a later one has replaced it | It fails once no gateway has read the intermediate file. |
| Always take the difference from the cluster's file | An edit of an outdated file would then remove revocations. |
| Accept only a file that equals the previous one plus its edit | Nothing prints the cluster's file, so a cluster whose gateways have all missed it could never reload again. An entry that is already in force is therefore no obstacle, and the output of `config show` is always accepted. |
| One entry for each service name | Version 0.4.0 refuses an unknown entry. |

**Cost.** Gateways can no longer have different files whose edits add up. A gateway that has missed a file refuses the next one if the missed change is undone in it; a peer that has read the missed file applies it.

Two tests asserted the partial merge, and are replaced by `file_after_one_without_shared_keys_is_refused_if_it_lacks_an_entry` and `image_of_any_accepted_file_does_not_take_the_cluster_back`.

Tests: `config/store/tests/files.rs`. All ten failed before the fix, including the property `accepted_file_is_recorded_whole_and_changes_only_what_its_operator_has_edited`.
