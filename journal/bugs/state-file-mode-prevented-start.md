# A group-writable state file kept the agent from starting

**Found by** an independent model tester, in the fix for [untrusted state files](state-file-of-another-user.md). The agent ran as a service's user, with a state file of root and mode 0660. After an upgrade it exited with "Operation not permitted", and its flows stalled.

**Cause.** Only a file's owner can change its mode, and the failure to reduce it was fatal.

**Fix.** It is a warning. The check of the owner is unchanged.

**Test.** `state_file_is_used_if_its_mode_cannot_be_reduced`.
