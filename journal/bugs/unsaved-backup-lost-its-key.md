# A key was retired while the state file still needed it

**Found by** an independent model tester. A backend's state file took no writes during a key rotation. After `pumice key retire`, the agent and the gateways were restarted, and 20 of 20 flows broke.

**Cause.** The agent reported the keys of the backups in its memory. The slots had the earlier ones.

**Fix.** While a slot's rewrite fails, its key is reported as in use too, so `pumice key retire` waits.

**Cost.** Such a flow counts under both keys.

**Test.** `flows_outlive_a_key_rotation_that_cannot_be_saved` checks the reported counts.
