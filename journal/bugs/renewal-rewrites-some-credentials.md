# `credential renew` rewrote only some files

**Found by** an independent model tester. With the fifth of 8 files on a read-only file system, 4 were rewritten and the status was 2. With a closed standard output, 1 of 8 was.

**Cause.** The command wrote, renamed and printed one file at a time.

**Fix.** It writes every temporary file, then renames them, then prints. A rename can still fail, as on a mount point. The command then exits with 1, and says how many files are renewed.

**Test.** `renewal_is_complete_or_absent_despite_an_unwritable_file_or_a_closed_output`.
