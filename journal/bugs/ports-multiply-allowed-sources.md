# A dry run of a 56 kB file stalled every flow

**Found by** an independent model tester. The file had one service with 10,000 ports and 3,000 `allowed_sources`. Its dry run stalled established flows for 6.7 to 13.4 s, took 3.5 GiB, and then failed.

**Cause.** Each port is an entry of the cluster configuration with its own copy of the list, so the file stood for 30 million prefixes. The control thread encoded and decoded them, and renewed no lease meanwhile.

**Fix.** Tables with `ports` may expand to 1,048,576 prefixes in all. That is checked before the expansion, by the command and by the API. The tester's file is now refused, with no stall and a peak of 83 MiB.

| option | why not |
|---|---|
| One list for a table in the cluster configuration | Version 0.4.0 refuses a new kind of entry, and would then lease endpoints whose generation it lacks. |
| Compute previews on another thread | The apply would still stall every gateway that decodes it. |

**Cost.** A file above the limit, which 0.4.0 accepted up to 256 MiB of JSON, is refused, also at a start.

Test: `ports_times_allowed_sources_are_refused_before_their_expansion`.
