# `--if-match` refused the version that `config history` printed

**Found by** an independent model tester. One edit was applied on one side of a partition and reloaded on the other. Afterwards `status` showed no problem, and 3 of 3 applies with the last version of the history failed with 412.

**Cause.** The two generations had equal entries, so they were no conflict, but still a fork. A fork's version is a digest of all heads, and the history ended with the first head's own.

**Fix.** The last line has the version in force. 0 of 3 applies now fail.

**Not taken.** Accepting the first head's version too would let an operator who has seen only that head remove the other's revocations.

Test: `history_ends_with_the_version_that_an_update_must_name`.
