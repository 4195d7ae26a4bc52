# Known failure: a clone registers before its original

**Found by** the simulator. `pumice sim --seed 20632260` still fails P1.

**Cause.** A backend is replaced under a new identifier, and a partition keeps it from registering. It is cloned at 1.17 s. The clone registers at both gateways and accepts a flow.
The original registers at 1.35 s. Neither has ever seen its address change, so the lower address decides for the original, which denies the clone's flow.

**Why it is not fixed.** A gateway cannot tell a clone from an original that it has never heard. [The guarantees](../../docs/guarantees.md) allow a reset when a gateway hears one process of an identity without the other.
Letting the process in lease win the tie would save this flow, but would fence the original, against the guarantee that a clone loses.

The simulator means to keep within that assumption: `Gateway::is_hidden` hides a clone until the gateway serves its identity at another address. But it compares IP addresses, not identifiers, and
here the dead predecessor at the same address was still in lease. Comparing identifiers would change the fault, so it needs an independent review.
