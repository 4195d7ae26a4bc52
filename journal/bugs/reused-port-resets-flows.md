# A device at a reused port reset another device's flows

**Found by** independent model testers, who gave two known failures a reproduction on real processes.

**How it showed.** A NAT forgot one device's mapping and gave the port to a device that had opened no flow. A push then reset 5 of 5 flows.
The [earlier fix](neighbour-denies-a-flow.md) had the opposite cost: after a restart behind a NAT, the backend's ends of 5 of 5 former flows were reset only after 120 s.
With a simulated NAT that gives every free port to a neighbour, 336 of the 1,000 quick NAT seeds failed.

**Cause.** A gateway took an address as proof of who had sent a `Deny`.

**Fix.** The low 32 bits of a device's nonce are a keyed hash of the inner tuple. The key is the `socket_identity`: a hash of the boot id, the network namespace, the bound address and a TUN agent's state path.
A device answers a session that it does not remember with `TaggedDeny`, which has its own hash for that tuple. The gateway compares it with the nonce in the holder's record. A restarted device matches, and a neighbour does not.
It is a new frame, because an older gateway would ignore a suffix of `Deny` and reset the flow.

**Rejected.**
- A tag of 16 bits, the first design. One neighbour in 65,536 would still reset a flow.
- A grace period before the reset. It misses P5's 2 s, and a device may be offline for longer than any such period.
- Tagging also where `socket_identity` is 0, as in the simulator's fixtures. Other nonces alone changed the longest stall of `backends_whose_queue_outlasts_their_leases_return` from 39.5 to 52.8 s, with no `TaggedDeny` sent.
  With eight other seeds and without this change, that stall was 32.7 to 61.1 s, and above the test's 45 s in three. An endpoint without an identity behaves as before.

**Cost.**
- The reset of a restarted device's flow takes one query more.
- It waits for `user_timeout` after a reboot, for a flow or a gateway of an older version, and if the device has a new flow on the same inner tuple. A device without a NAT had a prompt reset in those cases.
- The nonce is the key of address proofs. A device never reveals the tag of a live flow, but someone who collects tags before a flow opens has only 32 unknown bits left.

**Tests.** The simulator's module `migration::denials`, and `seeds_keep_every_promise_behind_nats`, whose NAT now reuses ports.
