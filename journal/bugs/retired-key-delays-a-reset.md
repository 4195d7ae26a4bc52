# A flow with a retired key learned late of its backend's departure

**Found by** an independent model tester. A device's flows were older than a key rotation, and it missed the RSTs of its backend's stop. They ended after 120.0 s, against under 0.01 s without the rotation.

**Cause.** Only the holder's backup is resealed. The device's no longer verifies, so it did not show which incarnation had the flow, and the gateway answered `Unreachable`.

**Fix.** A gateway keeps in memory the last 32 keys that reloads have removed. A record under one authorizes nothing. If it names a holder without a lease whose incarnation has ended, its own sender is reset.
Whoever forges one needs the session id, with which a `Reset` can be forged anyway.

**Open.** A gateway that has started since the retirement never had the key, so the reset is late once all have. Such a gateway has the same inputs in two executions: the departed incarnation had the flow,
or a successor that it has never heard has it, and the goodbye was that of an older process. Only the sealed record differs. Keeping the key in the key file, or sending it to peers, would defeat its retirement.
Resealing the device's copy needs a device that is reachable during the rotation.

**Failed attempt.** A goodbye said until when its process had heard all its gateways, and the gateway reset a flow that had been [idle since before then](wall-clocks-misorder-processes.md). The test passed.
But a successor can run at a gateway that the old process has never known. Its live flow, whose sender's copy did not verify, was then reset by the old process's goodbye. Without the change it waits.

Tests: `flow_with_a_retired_key_is_reset_after_its_backends_goodbye`, and `known_issue_gateway_that_never_had_a_retired_key_resets_its_flow_after_a_goodbye` for the rest.

The rest has since been closed by [deriving the sealing key from the cluster secret](../derived-sealing-key.md).
