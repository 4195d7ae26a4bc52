# A stale gateway ended a backend whose revocation was lifted

Found by an independent model tester. `config apply --if-match` removed a revocation, and the backend got flows. All gateways then restarted with their former files, or one that had been paused resumed. The backend exited with 3, in 6 of 6 runs.

## Cause

`HeartbeatRules::verify` answered *revoked* before anything compared the heartbeat's version with the gateway's. One such answer is final. Workers reset the backend's peers on the same evidence.

## Fix

The verdict needs a valid nonce, the sender's generation, and the end of the [discovery](../startup-discovery.md). Workers reset for a revocation only while no later generation is in sight.

- Comparing the version alone is not enough: a paused gateway's socket holds the backend's first heartbeats, which have no copy yet. Hence the nonce.
- An ordinary fetch blocks updates and resets, which a revoked credential must not be able to do. Its fetch has its own slots, blocks nothing, and is not repeated after an unusable copy.

It costs a revoked process one more round trip. A stale gateway that hears no peer still ends a new process without a copy, since that looks like a revoked one.

## Test

`stale_gateway_ends_no_backend_whose_revocation_is_lifted`
