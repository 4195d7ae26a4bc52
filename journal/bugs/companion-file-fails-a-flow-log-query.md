# A checksum beside a flow log made every query fail

**Found by** an independent model tester, who compared a fix with the release: `flow-log` exited with 2 if a directory also had `NAME.jsonl.sha256`, a copy in xz, an unfinished gzip file or an editor's swap or lock file, or if a log started within a record. The release answered in all six cases.

**Cause.** To miss no rotated log, the query read every name with `.jsonl`, and refused a file that did not start with `{`.

**Fix.** A file that cannot be read is skipped with a warning if it is hidden, or if its name without the last suffix is a log that exists. Any other still fails the query, since it may have the only copy of a record. A record on a later line also identifies a log.

**Test:** `companion_files_and_a_partial_first_line_fail_no_query`.
