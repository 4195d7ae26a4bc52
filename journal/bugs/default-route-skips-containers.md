# A default route sent containers around their egress rule

**Found by** an independent model tester. With `--route 0.0.0.0/0`, a masqueraded container reached the server from its host's own address, despite `exclusive = true`.

**Cause.** The rules of a default route select lookups without a source address, so that incoming connections keep their path. A forwarded packet always has one.

| option | verdict |
|---|---|
| Route everything that is forwarded | It takes the replies of published ports, and breaks established connections at the agent's start. |
| Select ephemeral source ports | The same for established connections, and for servers on ports such as 50051. |
| Run `nft` | A host with only iptables lacks it, and a firewall's reload would flush the table. |
| **Write an nftables table through netlink** | Connection tracking knows each packet's direction and its connection's path. |

**Fix.** The table marks the first packet of a connection from a bridge or a veth, and the later ones that are masqueraded to an inner address. Policy rules route the mark like the host's own connections. The mark is set last and cleared first, so no other chain sees it, and a packet that already has one is left alone.

- The table masquerades what it routes, since the host's own rule may name only its uplink.
- It appears only once the host forwards and tracks connections. Otherwise it would turn tracking on for a router or a gateway.
- A copy of it has an owner, so `nft flush ruleset` spares that one. [A review](container-table-takes-other-traffic.md) added the copy, and fixed four regressions.
- Its rules resemble none of 0.4.0's. After a rollback, an established connection and a new one both worked.

**Cost.** The table's rules for each packet that such a host receives, and two wake-ups a second for an agent with a default route. Virtual machines on a bridge now leave through the cluster too, and a firewall must let them reach the device.

**Tests.** `default_route_takes_only_the_new_connections_that_a_container_opens` and `default_route_takes_a_later_container_and_outlives_a_reload_of_the_firewall`.
