# A reload just after its start made a gateway believe a wrong key

**Found by** an independent model tester, in simulator seed 319013537. It was not run on real processes.

A gateway started with a wrong key file while its only peer was paused, and was reloaded 0.35 s later. It resealed the backups under its own key, and five flows timed out once it had the right file.

**Cause.** A reload of changed keys ends the [unverified state](unverified-key-loses-flows.md) of a gateway that hears no peer and has no conflict. This one had not heard its endpoints yet either, whose keys would have shown the conflict.

**Fix.** A reload during the catch-up confirms nothing. A later one still does, so that a gateway whose peers are gone can rotate its keys.

Tests: `reload_during_the_catch_up_confirms_no_key`, and the seed in `regression_seeds.txt`.
