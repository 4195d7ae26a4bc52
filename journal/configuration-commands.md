# The commands, API and saved state of the cluster configuration

[The cluster configuration](cluster-configuration.md) has the generations and their rules. This entry has the decisions in the programs around it.

## What a confirmation means

| question | options | choice |
|---|---|---|
| When does `PUT /config` answer? | At once; after the local `fsync`; after every peer has the generation | After the local `fsync`. A lone gateway that is killed directly after its answer would otherwise lose the change. Waiting for peers inside the request would tie a controller's request to the slowest gateway, so the command polls `/config/status` instead. |
| What if the write fails? | Refuse the change; apply it and say so | Apply it. A full disk must not block a revocation, and peers and endpoints hold copies. The answer, the log and `status` name the failure, and the write is repeated every second. |
| Which gateways does `apply` wait for? | All members; those that have reported within 2.5 s | The latter. A killed gateway stays a member for several seconds more. |
| What happens to a saved file that does not verify? | Overwrite it; refuse to start; rename it | Rename it. A wrong key file looks the same as a forged copy, and the file may be the only one. Refusing to start would turn a damaged disk into an outage. |

One task writes the file, and requests wait for its next pass. A write inside the request's handler was rejected: a client that disconnects cancels the handler but not the write, so two writes could finish in the wrong order.

## `apply` replaces, and `show` has no version

A comment with the version in the output of `show` would let `apply` detect another operator's change by itself. But then the second `apply` of one edited file would always fail, and a file under version control would change with every generation.
So the check is the option `--if-match`, and `apply` prints every entry that it removes.

A model tester then ran two applies at once through two gateways. In 5 of 20 rounds the first had spread before the second arrived, so both succeeded and the first one's revocation was gone.
`apply` now reads the configuration first, and sends that version as its `If-Match`, so overlapping commands conflict. Commands that do not overlap look like a deliberate replacement. So a file keeps the revocations in force unless the operator names the version: readmitting a credential is the one loss that a rollback comes too late for.

A file or a body without any shared key is refused, since every key has a default and it would remove every service. For the same reason, a gateway's file without shared keys applies no difference. The rules as first written would have deleted every service when a gateway with only local keys joined.

## Waiting for a release

The steps that 0.3.1 documents give an egress address to another host in two reloads: remove the rule, then add the new one. With 3 s between them the second was refused, because the release of the retired rule takes about 6 s even without flows.
A change that overlaps only with a retired entry that has no flows now waits up to 8 s for that release. Every other refusal is immediate.

## Egress rules that can never match

Comparing a rule with each single earlier one misses a rule that two halves cover together. The check therefore splits the rule's hosts wherever an earlier rule is narrower, and compares the merged destinations. A test compares it with an enumeration of all flows for 2,000 random tables.
Only a change is refused. A stored file with such a rule must still start, so it is reported.

## The second copy of the settings

To name differing keys, gateways exchanged their settings as flattened JSON in pages, and could rebuild a configuration from that for the start check against 0.3.0. Both are deleted. The four keys that need a restart and should be equal travel in the summary.
`/settings` at first lost the shared keys too. A script that read `revoked_endpoints` from it failed, for no gain, so it has them again, one entry for each top-level key.

## The cost of a change

The targets are 1 s to reach 40 gateways, and no stall over 50 ms with 10,000 services. [The figures](earlier-measurements.md#configuration-changes) are of the last of four runs, all on a machine with a load average of 30 to 60 on 32 cores.

| over all four runs | time to the last gateway, ms | stall, ms | stalls over 50 ms |
|---|---|---|---|
| 40 gateways, no change | | 5 to 46 | 0 of 12 |
| 40 gateways, 10,000 services | 423 to 1,800 | 31 to 124 | 20 of 36 |
| 3 gateways, 10,000 services | 154 to 404 | 5 to 100 | 1 of 36 |

The stall grows with the number of gateways on the machine, although a worker's part of a change does not depend on it. That points to 40 control threads that decode at once and take the workers' cores, but no run on separate machines has confirmed it. The one stall of 100 ms with three gateways was not traced.
A profile with 10 gateways shows no work on a worker for a change. A tenth of the control threads' time was `is_file_outdated`, which copied every entry for each status request, and now compares in place.
Sending only the difference would remove the decoding. It was not tried.

The first version of the benchmark alternated small and large changes. Once removed services stayed in the configuration as dormant entries, its "small" changes took up to 525 ms, so they now come first.

## Files and rollbacks after a trial on real processes

| find | cause | change |
|---|---|---|
| A rollback of a mistaken service readmitted a backend that was revoked later. | It restored every entry. | It keeps revocations unless the request names the version, as `apply` does. |
| An image took the cluster back, although every gateway had once run its file. | Two edits had been reloaded separately, so the merged file changed nothing and was not recorded. | Each merged result is recorded, and any other unknown file makes a generation even if it changes no entry. |
| A gateway that went down with a mistaken file applied it again, after the others had reverted it. | Its saved state had only the file before. | It also saves the generation at which it read that file. A start skips a file that has made a generation since. Skipping every file in the history was rejected: it would end reverts by a restart, which saved state exists for. |
| The removal of 10,000 services could not be undone after one more change. | Its undo patch is about 600 KiB, and the limit was 256 KiB. | The limit is 1 MiB. Each change then carries up to that much more JSON. |
| After a file without shared keys, the next file's removals were ignored. | Its difference is taken from the empty file. | None, except that the reload warns. With a difference from the file before, one revocation that is added to an emptied file would remove every service. |

## An idle machine

The first figures were taken beside a load average of about 50. With 10,000 services, a change took 518 to 1,800 ms to reach 40 gateways, and stalled flows for 47 to 88 ms.
The same benchmark on an idle 32-core VM, at `1d30f33`, took 339 to 533 ms and stalled them for 15 to 35 ms in nine changes. So the misses were the machine's.
