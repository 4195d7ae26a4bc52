# A late answer under a retired key reset a healthy flow

**Found by** seed 986375 of the simulator, in its first run of a million. It broke P1.

**Cause.** A gateway asked a backend for a backup and was paused before it read the answer. During the pause the key was rotated
correctly: the backend's copy was resealed, and the old key retired. The gateway resumed, read the old answer, and took it for a holder
whose copy is under a retired key. It then asked the device, whose copy is never resealed, and reset both ends with *backup lost*.
Records are immutable, so every other answer is true for ever. A reseal changes the bytes, which makes this one answer age.

**Fix.** The holder decides. The gateway sends it a `Repair` with the retired key id and an empty record. An endpoint already ignores a
`Repair` with a lower key id than its copy's, so a resealed holder answers the next query with its good copy, and one that really has the retired key
answers with the empty record, which is evidence. This needs no new frame and no clock.

Asking twice was rejected, since a paused gateway can have several old answers queued. So was the directory's key report, which is just as stale after a pause.

Test: `retired_key_resets_a_flow_only_if_its_holder_still_has_that_key`.

## The same mistake in the handshake

Seed 814926 looked like the same bug, and passed after that fix, but only because the timing had changed. Its trace from the old build showed another cause.
A paused gateway read an old `Accept` from an outside server, under the retired key, took it for a forgery and reset the server, whose flow had long been
established through another gateway. A key that the gateway lacks, old or new, now marks an `Accept` as forged only if its session id fails the keyed check.

Test: `handshake_with_an_outside_acceptor_outlives_its_key`.
