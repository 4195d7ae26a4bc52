# An endpoint with `anycast` on a gateway's host lost its flows with that gateway

**Found by** an independent model tester, by reading, and then reproduced. `connect` ran on the host of one of two gateways. After that gateway was killed and its route withdrawn, 20 of 20 flows were reset or silent for 130 s.

**Cause.** The host has the anycast address on its loopback device, so the endpoint's datagrams never reached a router. A backend in the same place kept its flows: its source for that address differs from the one that it registers, which already suspends `anycast`.

**Fix.** An endpoint that finds the address on its own host at its start chooses gateways itself, with that address as its seed if it has no other. All 20 flows then answered within 0.1 s, in two runs.

**Limit.** The check is not repeated, so the address must be assigned before the endpoint starts.

Test: `flows_of_an_endpoint_on_a_gateways_host_outlive_that_gateway`.
