# A reload made a retired cluster secret the active one again

**Found by** an independent model tester. After a whole rotation, the key file of its first phase was deployed again and reloaded. Nothing was reported, and a credential of the retired secret got 8 to 18 of 40 connections.

**Cause.** A reload checked only the secrets that the new file drops.

**Fix.** It refuses a file whose cluster secret derives one of the running `reset_only_keys`. Refusing the retired secret as the previous one too was rejected, since the runbook restores the file from before `key retire` to save flows.

A gateway that restarts with that file has no running keys to compare. Only peers with the current file can then tell it.

**Test.** `retired_secret_cannot_become_the_cluster_secret_again`.
