# A full disk stopped retention for good

**Found by** an independent model tester. On ext4, an expired file stayed and 0 of 10 new connections succeeded. On a tmpfs, 37 empty files used up the inodes, and a restart exited with 2.

**Cause.** Each retry of a failed write left an empty file. Retention had to create its marker before any deletion, which needs an inode and a directory entry. The start treated a full disk as a bad configuration.

**Fix.** A worker removes a file that got no byte, and retention removes empty files after a minute. If the marker does not fit, the file is deleted first and the marker is retried until it does. A gateway starts on a full disk.
Renaming the file to the marker and truncating it would also empty an archive's hard link.

**Cost.** On a full disk, a kill between the deletion and the marker leaves the deletion unmarked.

**Tests:** `retries_on_a_full_disk_leave_no_empty_files`, `gateway_starts_and_deletes_old_files_without_a_free_inode`.
