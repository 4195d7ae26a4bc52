# A routed prefix dropped ESP, GRE, SCTP and UDP to port 65535

**Found by** an independent model tester, with raw sockets.

**Cause.** A prefix's rules skipped only the uncarried ones among TCP, UDP and ICMP, and sent the rest to the device. No rule can select port 65535.

**Fix, in part.** The rules also skip the protocols of Linux's own tunnels and sockets, and UDP by its source port. Any other IP protocol, such as unicast VRRP, is still dropped, which is a [known issue](../../docs/known-issues.md#the-tun-agent).

**Why not select the carried protocols?** Version 0.4.0 recognizes no prefix lookup with a protocol. After a rollback it would leave those lookups ahead of its own skips, and an agent that carries UDP would route its own datagrams into its device. That comes from reading its code. The change is safe one release after agents have learned to delete such rules.

**Cost.** Up to eight more policy rules for each prefix.

**Tests.** `routed_prefix_leaves_tunnels_sctp_and_the_highest_udp_port_their_path` and `known_issue_routed_prefix_leaves_every_other_ip_protocol_its_path`.
