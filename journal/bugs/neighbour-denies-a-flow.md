# A device denied its neighbour's flows

**Found by** the independent check, whose routed seed 18 once lost one flow of each of the two devices behind its NAT, within 2 s. Gateways had told both backends that the device no longer had the session, although at least one of them did.

**Root cause.** A gateway knows a device only by its address and port. A NAT can give those to another device: after a mapping has ended, or at the same time toward another gateway.
That device receives the backend's segment, does not have the session, and denies it. One shared port explains both flows, but no capture was kept to confirm it.
`device_that_gets_the_public_port_of_another_resets_none_of_its_flows` reproduces the reset. Millions of seeds had missed it, because the simulated NAT never reuses a port.

| a device stays silent about an unknown session | NAT seeds that miss P5 | still resets a neighbour's flow |
|---|---|---|
| if it has detected a NAT | 8 of 10,000, which forget a flow | before its first handshake |
| **the same, unless the session is among its own last 1,024** (`c2fbd64`) | 0 of 60,000 | before its first handshake |
| the same, and before its first handshake it asks a gateway whether it has a NAT | 48 of 30,000, probably restarts | only without a NAT |

A restarted device and a new neighbour look the same: both have the old address and no session. P5 requires a denial from the first, and P1 forbids it from the second.
[A tag in the nonce](reused-port-resets-flows.md) now tells them apart.
