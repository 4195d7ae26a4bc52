# Idle flows did not migrate after a change of path

**Found by** an independent model tester. In each case, 8 to 10 of 10 later pushes were reset.

| trigger | cause | fix | test |
|---|---|---|---|
| The NAT leaves the path. | Flows probed at a new address only if that showed a NAT. | They probe at any new address. | `idle_flows_migrate_when_the_nat_leaves_the_path` |
| A device without a NAT moves while its backend is down for longer than `user_timeout`. | The probe timed out, and the keepalive that replaced it met the same condition. | the same | `device_that_moves_in_a_long_outage_of_its_backend_migrates_afterwards` |
| The route changes to a router with a NAT, and the source address stays. | Only the source address was compared. | The next hops are compared too, those of a multipath route as a whole. | `idle_device_follows_a_route_through_another_router` |

**Cost.** A device without a NAT probes its flows once more after a migration. An active device makes one netlink request a second.

A change beyond the first router stays invisible to an idle device without a NAT, unless it sets `assume_nat`.
