# A half-open flow kept a backup that no gateway could open

**Found by** the simulator, in seed 770017403. A lone gateway was reloaded with a wrong key 3, forwarded a SYN, and then got the right key 3. The connect was never answered, although its SYN arrived every second.

**Root cause.** The acceptor replaced its backup with that of a repeated SYN only for a higher key id. So each `Accept` carried the backup under the wrong key, which gateways take for a key that they do not know yet.

**Fix.** The latest SYN also wins for the same id.

Tests: `repeated_syn_replaces_a_backup_under_another_key_with_the_same_id`, and the regression seed.
