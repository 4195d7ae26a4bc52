# Review of the fixes to the cluster configuration

An independent model tester read the changes to a gateway's start, saved state, reloads and new reservations, and ran them on real processes in network namespaces.

## Found

- [A restarted seed shared tuples](../bugs/restarted-seed-shares-a-tuple.md). Fixed, unless it has lost its disk.
- [An eviction ended no wait for an unheard gateway](../bugs/eviction-ends-no-wait-for-an-unheard-gateway.md), so new egress rules stayed closed. Fixed.
- [A revoked backend got datagrams during the discovery](../bugs/revoked-backend-gets-datagrams-during-the-discovery.md). Fixed.

## Tried

| case | result |
|---|---|
| From 0.4.0, back and up again: three gateways and five TUN agents, with three changes in each mixed cluster | None of 60 TCP and 36 UDP flows broke or moved, and all saved state opened. Two runs with `state_directory` and two without, one of each after these fixes. |
| Three gateways stop, and start in each of six orders: four times after drains in turn, once after drains at once, once after a kill | The site served, and took a new rule. |
| A drained gateway starts alone | It waits, `status` names the peer, and an eviction ends the wait. Its log and `/ready` only say that it hears nobody. |
| A scale-in, and then a rolling restart | New rules open flows without an eviction. |
| A drained gateway stays in `peers`, and the site loses power or upgrades from 0.4.0 | Existing rules open flows. New ones wait until that entry is evicted or removed. |
| A read-only directory | Gateways start, serve, reload and drain. `apply` takes effect and exits with 1. |
| `pumice up`, with all gateways killed twice during downloads | Both downloads were intact. |
| A site returns to 0.4.0 without `state_directory`, loses every copy there, and upgrades again | `FILE.state` still has the former history, which wins a conflict. Established flows continue, and `status` shows it. That is the right result for the only disk that has survived, so a return must delete the directory. |

## Proofs and limits

| claim | verdict |
|---|---|
| Every disk is lost | Valid: a new cluster has the same inputs, and must serve without a further step. It stays listed as a bug. |
| A crashed gateway has missed a change | The executions are indistinguishable. The proof holds only if one gateway must open flows after a power loss without an operator, which is a choice: established flows need no such thing. It stays listed as a bug. |
| A drained gateway whose first endpoint has missed the same change | No proof. The same gateway waits for an eviction if it hears no endpoint, so waiting is possible. Its price would be that a site of two opens no flow if one dies during the other's restart. It had no test, and now has an expected failure. A backend that has been told of its revocation deletes its copy, and ended no wait. |
| Two groups of gateways that do not know of each other | Invalid: one restart was enough, and a disk tells the executions apart. The limit is removed. What remains without a disk has an expected failure. |
| New tuples wait for a lost gateway | Valid. A dead gateway and a partitioned one look the same, and refusing is safe in both cases. |
| Resets for a backend that restarts with all gateways wait 2 s | It had no written proof, but is valid. In one execution the new process has replaced a dead one. In the other it is the older or revoked one, and the live holder has not been heard yet. The gateway's inputs are equal. A reset breaks a live flow in the second, and a wait delays it in the first. |
| A clone and its original can read each other's UDP replies | The [existing proof](../bugs/clone-wins-after-a-partition.md) covers it: both are the same identity with the same block. |
| The limits that now say "without saved state" | Narrower than before. |

## Changed tests

| test | verdict |
|---|---|
| The second upgrade after a return to 0.3.1, whose script now waits for `/ready` in vain | The product is right. With the script adapted, the gateway never answered 200, 20 of 20 flows continued, and the remedy in its message completed the upgrade (3 of 3 runs). The unit test did not show that the gateway stays unready, so `gateway_whose_saved_configuration_is_held_back_stays_unready` is new. |
| UDP flows in a conflict, whose script's outbound flows are now refused | Reduced to its inbound flows, it kept 10 of 10, also after `--resolve`. The simulator's outbound test checked only replies, and now also checks that both hosts keep sending from their ports. |
| Seeds 563090254 and 1564090896 | Strictness lost, and restored. In both, the restarted gateway now has its discovery, and so does not accept the superseded process in the window in which 0.4.0 did. The checker is unchanged, so both errors are expected failures again, as scripted histories. |
| Seed 650000354 | It passes, and was not traced. |
| Seed 8000000501583 | [An error of the checker](../bugs/fresh-seeds-are-late.md#errors-of-the-checker): no datagram could have reached the backend earlier. It now has an expected failure. |
| Restarted gateways in seeds have `discovery_timeout`; the four `older_*` tests must pass; the expected failures that are now plain tests | Stricter, or closer to production. |
| `copy_of_an_informed_peer_…` | As strict, with a new opposite case. |
| The two replaced tests of partial merges | As strict for every accepted file. A refused file is not in the history, so the existing limit on unknown images covers it. |
| `saved_copy_of_this_format_opens_…` | The golden bytes are unchanged, and 0.4.0 stored no protocols. |
| `rules_that_two_sides_give_other_owners_…`, `ports_of_a_removed_rule_…` | The same assertions after a new set-up, and the second has more. |
| Fixtures that delete the default state directory | They keep their former meaning, a start without state. |
| `check_failed_saves` | This review changed it to expect `last-run.bin` too. |

Most new tests had not been run without their fixes. Two builds with 17 parts of the fixes disabled made 32 tests fail, and each disabled part had a failing test of its own topic. The parts were disabled together, so this shows that the tests can fail, not which part each one isolates.
Not tried: XDP, Kubernetes, and the size limits on real processes.
