# After a fork, a reload that took an edit back changed nothing

**Found by** an independent model tester. A reload added a source to `allowed_sources` on one side of a partition, and the other side got applies. The resolution kept both. When the source was later removed from every file, the reloads exited with 0, and the source still made 10 of 10 connections.

**Cause.** The child of a fork took the state of the files only from the first head. So the cluster believed that no file had ever had the edit, and took its removal for one that was already applied.

**Fix.** The cluster's file also has each edit of another branch's files that the entries in force have kept. That holds during a fork without a conflict too.

**Not taken.** Applying every difference of a gateway's own file would let a late reload undo a rollback. Taking the other branch's whole file fails if both sides have reloaded.

**Cost.** After both sides have reloaded different edits, a file that lacks a kept one is refused until it has it.

Test: `reload_takes_back_an_edit_that_a_fork_has_kept`.
