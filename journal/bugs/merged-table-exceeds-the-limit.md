# `config show` merged entries beyond the limits of a file

**Found by** an independent model tester, in the review of [the merging](config-show-exceeds-the-file-limit.md). A file had 32,768 pairs in `ports`, and one more table with `address`. `show` printed one table, which `apply` refused.

**Cause.** The limits on pairs and on expanded prefixes count only tables with `ports`, and the merging moved other entries into those.

**Fix.** It stops at both limits, and begins with the entries that have the longest `allowed_sources`, since those make the file large.

**Test.** `merged_tables_stay_within_the_limits_of_a_file`.
