# The flow log named an address that a device had left while the log was blocked

**Found by** an independent model tester. A device moved while the log's disk was full at both gateways. After the disks were freed, 10 of 10 answers were `held` by its former address.

**Cause.** A worker with a blocked log reported no event. A missing end only prolongs `held`, as documented, but a missing migration names another opener.

**Fix.** Such a worker still reports migrations, and the writer keeps 4 MiB of them for its retry. A kill or an overflow would lose them, so it also creates an empty marker with the period in its name,
and removes it once every record is written. A device whose address was last proved before the end of a marked period is `possibly held` from the period's start.

**Not taken.** Refusing a migration without a record would break live flows whenever all disks are full.

**Cost.** Up to 4 MiB for each worker, and one file creation a minute, while the log is blocked.

**Limit.** A directory that takes not even an empty file has no marker. A kill then loses the migrations, until the flow sends again and another gateway logs its recovery.
Its files then equal those of a run in which the device stayed and the gateway was killed while idle. A query can only doubt both, which would make every device of every killed gateway `possibly held`, and was not built.
Having a peer log the migration would help unless every directory fails; that was not tried. `known_issue_migration_outlives_a_kill_while_the_log_takes_no_file` shows it.

Tests: `migration_is_reported_while_the_log_is_blocked`, `blocked_log_keeps_migrations_and_marks_their_period`, `device_is_not_certain_between_a_gap_and_its_next_migration`
and `gap_marker_lasts_as_long_as_the_records_before_it`.
