# An eviction did not end the wait for a gateway that was never heard

**Found by** an independent model tester, in two kinds of plain use. Each time, `config apply` said that new egress ports wait until a gateway accepts them or is evicted. `pumice evict` exited with 0, and the host still had no egress.

| trigger | cause |
|---|---|
| A gateway is killed, and a replacement starts at a new address at once. | The membership protocol gave the replacement the dead gateway, which it then counted as lost. An eviction applied only to peers that had sent a status. Every other gateway waited too, since members pass on whom they miss. |
| A drained gateway stays in `peers`, and the site then loses power or upgrades from 0.4.0. | The wait for configured peers ignored evictions. |

0.4.0 has the first cause too, but no new flow waits for a lost gateway there.

**Fix.** An eviction by address also applies to a member or lost member that has sent no status. A configured peer or saved member is no longer awaited once it has an eviction that is later than the saved record.

| option | why not |
|---|---|
| Count a member as lost only once it has been heard | A new gateway would accept reservations without a member that it cannot reach. |
| Take a peer of 0.4.0 for informed, so that an upgrade waits for no entry of `peers` | Its summary does not say whether it misses a gateway. Two sides that upgrade during a partition would never wait. |

**Cost.** None. An eviction of a zone does not cover a gateway whose zone was never heard, so `status` then still names its address.

Tests: `eviction_ends_the_wait_for_a_member_that_was_never_heard` and `eviction_ends_the_wait_for_a_configured_peer`.
