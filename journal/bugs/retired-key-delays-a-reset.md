# A flow with a retired key learns late of its backend's departure (open)

**Found by** an independent model tester. A device's flows were older than a key rotation, and it missed the RSTs of its backend's stop. They ended after 120.0 s, against under 0.01 s without the rotation.

**Cause.** Only the holder's backup is resealed. The device's no longer verifies, so it does not show which incarnation had the flow, and the gateway answers `Unreachable`.

**Considered, not built.** Resetting on the departure alone could end a live flow: a successor that this gateway does not hear may hold it. Keeping retired keys to read the incarnation would defeat their retirement.
A safe fix must give the device a resealed backup, or show that no gateway has a successor.

**Test.** `known_issue_flow_with_a_retired_key_is_reset_after_its_backends_goodbye`.
