# The flow log named an address that a device had left while the log was blocked

**Found by** an independent model tester. A device moved while the log's disk was full at both gateways. After the disks were freed, 10 of 10 answers were `held` by its former address.

**Cause.** A worker with a blocked log reported no event. A missing end only prolongs `held`, as documented, but a missing migration names another opener.

**Fix.** Such a worker still reports migrations, and the writer keeps 4 MiB of them for its retry. A kill or an overflow would lose them, so it also creates an empty marker with the period in its name,
and removes it once every record is written. A device whose address was last proved before the end of a marked period is `possibly held` from the period's start.

**Not taken.** Refusing a migration without a record would break live flows whenever all disks are full.

**Cost.** Up to 4 MiB for each worker, and one file creation a minute, while the log is blocked.

**Without a marker.** A directory may take not even an empty file. The worker then sends the migration to up to three peers, which log it as their own and do not pass it on. Doing so for every migration would multiply the records, and add orders that depend on clocks.

**What remains.** No gateway can write, or none of those datagrams arrives. In one execution the disks fail, the device moves and the gateways are killed. In the other they are killed, and the device stays idle at its address. The files are equal, and a query reads nothing else.
Only two changes separate them: refusing the migration, which breaks a live flow, or doubting every device of every killed gateway, which ends `held` for the failure that the product is made for.
`known_issue_migration_outlives_a_kill_while_no_log_takes_a_file` shows it.

Tests: `migration_outlives_a_kill_while_the_log_takes_no_file`, `migration_is_reported_while_the_log_is_blocked`, `blocked_log_keeps_migrations_and_marks_their_period`, `device_is_not_certain_between_a_gap_and_its_next_migration`
and `gap_marker_lasts_as_long_as_the_records_before_it`.

## Status

No fix keeps `held`: a query reads only the files, which are equal in the two executions above, so whatever doubts the moved device also doubts the idle one.
That was coded as a marker without an end, which each successful write replaced and a clean stop removed. It passed the known issue's test, but a device that had not moved was then only `possibly held` at a healthy gateway, which failed `blocked_log_keeps_migrations_and_marks_their_period`.
Such a marker would also outlast every kill, so it was not kept.

The marker and the frame are deleted: the answer now [states when the address was proved](../flow-log-proofs.md).
