# A key rotation reset the flows of an agent that could not write its state file

**Found by** an independent model tester. With an immutable state file, `pumice key add` and `activate` reset 20 of 20 established flows.

**Root cause.** A replaced backup was saved by the same function as a new flow, which resets the flow on failure.

**Fix.** The flow continues with the backup in memory, and the write is repeated every 2 s.

The old key [stays in use](unsaved-backup-lost-its-key.md) meanwhile.

**Test.** `flows_outlive_a_key_rotation_that_cannot_be_saved`.
