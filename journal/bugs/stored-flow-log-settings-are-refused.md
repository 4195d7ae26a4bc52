# A gateway refused flow log settings that the release had run with

**Found by** an independent model tester, who compared a fix with the release: with `max_age` of `"1y 6M"`, `"2w 30m"` or `"90D 30M"`, or with `directory = ""`, the release was ready and the new binary exited with 2, which the unit never retries.

**Cause.** The fix for [months read as minutes](months-read-as-minutes.md) refused those values.

**Fix.** An ambiguous `m` is read as months, with a warning. An empty directory is that of the configuration file, as it was whenever that file's path had a directory.

**Tests:** `ambiguous_max_age_is_read_as_months_with_a_warning`, `empty_flow_log_directory_is_that_of_the_file`.
