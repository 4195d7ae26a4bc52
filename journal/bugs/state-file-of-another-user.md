# The agent trusted any state file

**Found by** an independent model tester. By reading: the agent followed a symbolic link, and checked neither the owner nor the mode of its state file.

**Root cause.** In a directory that others can write, a user could so make root create a file elsewhere, or read and forge session ids, migration keys and gateways.

**Fix.** A link must belong to the agent's user or root. The file must be regular, and belong to one of those or to the directory's owner, so that root can clean up after the
systemd unit. A wider mode is reduced to 0600, since refusing it would end the flows. A stop deletes the link's target, where it used to delete the link and leave the state.

**Test.** `state_file_or_link_of_another_user_is_refused` and `own_link_is_followed_to_a_file_that_becomes_private`.
