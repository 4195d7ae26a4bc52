# A new service captured the egress flows to its IP address

**Found by** an independent model tester. A reload added a service at port 443 of an IP address to whose port 8000 egress flows were open. All 10 stalled, with no reset.

**Root cause.** The gateway routes the whole IP address of a service to its TUN device, in the main table. Its own packets for that address, which it writes to the same device, came back to it.

**Fix.** A policy rule gives packets from the device a table of their own. For each service address that an egress rule reaches, it has a copy of the main table's best route that does not use the device.
The thread that restores the device's routes keeps the copies current.

**Not taken.** Refusing the reload: most rules reach every destination, and a gateway does not know the flows. Moving the device's routes out of the main table: that changes what operators and an older release see.
A raw socket that is bound to the uplink would need `CAP_NET_RAW`.

**Cost.** A host with a policy rule loses Linux's shortcut for route lookups, which was not measured. With XDP, workers forward the packets to such an address. The rule and its table outlast `ip link delete`, without effect.
The flows still end once routers send that address to the gateways, since the server then gets no packet at all.

Test: `new_service_keeps_the_egress_flows_to_other_ports_of_its_address`, for both IP versions.
