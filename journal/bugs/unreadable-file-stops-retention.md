# One unreadable file stopped retention

**Found by** an independent model tester, who ran a gateway once as root: the directory later had 4.5 MB with `max_size = "1MiB"`.

**Cause.** The lock test opens the file, and its error ended each pass.

**Fix.** A pass reports its first error after trying every file. Only skipping the file would keep it beyond `max_age` and evict newer ones in its place, so it is deleted once it is older than the hour for which a worker keeps a file open.

**Test:** `unreadable_file_stops_no_pass`.
