# The table for containers broke hosts that 0.4.0 had left alone

**Found by** an independent model tester, in a review of [the default route for containers](default-route-skips-containers.md). Each case passed with 0.4.0, and without its trigger.

| trigger | effect | cause | fix |
|---|---|---|---|
| The uplink is a bridge or a veth, `rp_filter` is strict, and `src_valid_mark` is set, as by `wg-quick`. | Every incoming connection timed out. | Its SYN got the mark, with which its reverse path is the agent's device. | A first packet loses the mark if its source has only the default route. |
| firewalld's reverse-path rule | Every connection of a container timed out. | That rule sees a reply after its translation, and finds the uplink as its reverse path. | A reply has a second mark from its translation until it is routed. |
| `ip rule add from SUBNET lookup 100`, without a priority | The container's connections were refused. | The container rules overtook that rule, and any `prohibit` rule. | They include a copy of each rule that they overtake. |
| A gateway on the same host | A backend saw the public address instead of its plain client's. | The same, for the gateway's rules. | The same. |

**What failed.** Replies first had the containers' own mark. That worked only for IPv4: the IPv6 lookup of nftables seems to ignore `suppress_prefixlength` on Linux 7.3. The second mark has one rule without it.

**Not tried.** Excluding only packets for the host's own addresses would leave published ports broken. A skip instead of a copy would let a container with one private route bypass its egress rule for all other destinations.

**The fallback is gone.** The table had the flags `owner` and `persist`, and none if the kernel refused them. So Linux 5.14 to 6.8 ran untested code, in which `nft flush ruleset` sent containers' packets to the uplink until the next review.
Every kernel now gets the same two tables: one without flags, which outlives a kill, and a copy with `owner` (Linux 5.12), which outlives a flush. It was run only on Linux 7.3.

**Cost.**

- Each received packet passes the rules twice. That was not timed.
- The kernel needs `CONFIG_NFT_FIB_INET`.
- Linux deletes the first rule that has the given fields. So `ip rule delete` without a priority hits the agent's copy, which the agent restores.

**Tests.** `default_route_admits_incoming_connections_if_the_reverse_path_filter_uses_marks`, `containers_replies_pass_a_firewalls_reverse_path_filter`, `default_route_leaves_a_container_the_hosts_own_policy_rules` and `agents_default_route_leaves_the_gateway_on_its_host_its_plain_peers`.
`default_route_takes_a_later_container_and_outlives_a_reload_of_the_firewall` now sends while the agent is paused after the flush.
