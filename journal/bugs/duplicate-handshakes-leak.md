# A device behind a NAT leaked its duplicate handshakes

**Found by** an independent model tester. Behind a symmetric NAT with a 600 ms round trip, a service with `connections = 30` refused the 29th connection while none was open.

**Cause.** A SYN that is repeated through another gateway has another public port, and so makes a second session. The device must deny that one, but took its `Accept` for a [neighbour's](neighbour-denies-a-flow.md) and stayed silent.
The backend kept it for twice `user_timeout`.

**Fix.** An `Accept` carries its nonce, and a device recognizes its own nonces by their [tag](reused-port-resets-flows.md). It denies those with a plain `Deny`. This costs nothing.

**Test.** `device_behind_a_nat_denies_its_duplicate_handshakes`: before the fix, the backend had 22 flows for 10 connections.
