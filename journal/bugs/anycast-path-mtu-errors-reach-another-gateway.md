# Path MTU errors about the anycast address reached another gateway

**Found by** an independent model tester. With `anycast` and `path_mtu = 1500`, 5 to 8 of 12 devices behind a 1,400-byte link never got a reply of 1,350 bytes.

**Root cause.** The ICMP error is addressed to the anycast address, and routers hash it to one gateway, not the sender (RFC 7690).

**Fix.** A gateway clamps the MSS of a SYN that came through the anycast address to a path MTU of 1,280, and bundles only up to that size toward such a device. That holds for both IP versions and for the XDP program.

**Not taken.** Fragmenting above 1,280 bytes would break the IPv6 paths that drop fragments and work today, and the XDP program cannot fragment.

**Cost.** With `path_mtu = 1500`, segments to such a device carry 1,165 bytes instead of 1,385. Flows that were opened before, or without `anycast`, keep their size.

**Narrower IPv4 paths.** Another independent model tester stalled downloads behind a link of 1,200 bytes. So IPv4 datagrams from the anycast address no longer have DF, and the router fragments them.
The XDP program takes their identification from its clock.

Tests: `datagrams_from_the_anycast_address_fit_the_minimum_mtu`, `anycast_device_behind_a_narrow_ipv4_link_gets_full_segments`.
