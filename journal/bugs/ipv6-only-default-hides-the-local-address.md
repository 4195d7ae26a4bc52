# A device with a DNS name did not know its address under `bindv6only`

**Found by** an independent model tester, as a regression of [another fix](loopback-answer-strands-an-endpoint.md).

**How it showed.** With `net.ipv6.bindv6only = 1`, a device whose `gateways` was a name with IPv4 addresses changed its address. 0 of 10 pushes arrived in 13 s. The previous release delivered all at once.

**Cause.** Such a device now binds `[::]`. Its socket clears `IPV6_V6ONLY`, but the temporary one that finds the routed source did not, so that lookup always failed. Without a local address, a device notices neither a move nor a NAT.

**Fix.** One function creates both sockets.

**Test.** `dual_stack_socket_finds_its_ipv4_source_although_sockets_default_to_ipv6_only`.
