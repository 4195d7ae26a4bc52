# Under ECMP, a gateway kept querying a sender that it could not reach

**Found by** the simulator (seed 20100919). A gateway could hear a backend and a client but send to neither. The client restarted, so that gateway knew only its departed incarnation. Two flows timed out (P1).

**Cause.** For a departed holder, the gateway asks the sender for its backup, to learn which incarnation the flow has. Those queries were lost. The packet would have been relayed after 600 ms, but
the recovery table had three entries, and a new wait for a sender evicts the oldest, which drops its packets.

**Fix.** A gateway does not query an inside sender that has no lease if a peer can take the packet: it relays at once. It could not have reset that sender anyway.
Test: the seed, in `regression_seeds.txt`.
