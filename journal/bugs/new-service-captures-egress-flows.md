# A new service captures the egress flows to its IP address

**Open.** Found by an independent model tester. A reload added a service at port 443 of an IP address to whose port 8000 egress flows were open. All 10 stalled, with no reset.

**Root cause.** The gateway routes the whole IP address of a service to its TUN device, in the main table. Its own packets for that address, which it writes to the same device, come back to it.

**Considered, not built.** A reload cannot be refused: most rules reach every destination, and a gateway does not know the flows. The routes would have to move to a table of their own, behind a policy rule that excludes
packets from the device. That changes what an upgrade, a downgrade and `ip link delete` leave on the host. It would help only until routers send that address to the gateways, which ends those flows anyway.

Test, expected to fail: `known_issue_new_service_keeps_the_egress_flows_to_other_ports_of_its_address`.
