# The XDP path ignored path MTUs and stripped VLAN tags

**Found by** comparing it with the kernel's rules. With `path_mtu = 1500` and a hop of 1,400 bytes, sockets delivered a bulk transfer and XDP stalled.

**Root cause.** The copy of the routing table had only link-layer addresses. The kernel did learn the MTU from ICMP, but the program and the raw sender kept sending whole frames with DF.
And a card that strips VLAN tags hands XDP a frame that looks untagged, so the program served VLANs that the stack would have dropped.

**Fix.** A next hop has the lowest of the interface's MTU, the route's and that of the kernel's exception for the destination, which a route dump includes. A longer packet takes a worker's socket, which fragments it.
The stripped tag is readable only through a kfunc, which the program's licence rules out. So the gateway turns stripping off on its interfaces, again whenever something turns it on, and does not start where it cannot.

Tests: `packets_above_a_discovered_path_mtu_arrive`, `packets_above_the_mtu_of_a_route_or_an_interface_arrive` and `vlan_tags_stay_in_the_frame_and_tagged_frames_are_not_forwarded`. No card that strips tags was available.
