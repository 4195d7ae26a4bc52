# Both sides of a partition gave out one public tuple

**Found by** an independent model tester, from a documented limit. Each side applied a rule with the same new address for its own host, and both commands exited with 0. The hosts shared 16 UDP tuples and 8 TCP tuples, and one read all 16 replies to the other's queries.

**Cause.** A change was compared only with the generations of its own side. [The design](../cluster-configuration.md#what-no-design-without-a-quorum-can-do) took that for unavoidable, but new connections may wait.

**Fix.** A tuple that the last *accepted* generation did not give to the same host or `via` opens no flow. A generation is accepted once every member that has neither drained nor been evicted reports it, and none of them misses a gateway. Everything else in the generation applies at once.

- A summary has the accepted version, so a gateway that starts or lags takes it from its peers. The saved copy has it too.
- After a restart of all gateways, nobody knows the lost members. The [saved members](restarted-seed-shares-a-tuple.md) and the configured peers then stand in for them, until all have been heard once or evicted.
- New flows are delayed for one lease, so an ordinary change refuses none. Then they are refused.
- An enlarged pool keeps using its accepted addresses and ports.

## The model

`model_check/acceptance.rs` has four gateways, two of which join later, and two reservations for the same tuples. The rule holds in all 1,881,387 states.

| without | shortest counterexample |
|---|---|
| any wait | 6 steps |
| all members: a majority of the known ones suffices | 8 steps. Each side of a cluster of two starts a gateway, and has two of three. |
| the members' own missing gateways | 8 steps. Each new gateway accepts with only its seed. |
| the saved wait | 6 steps |

A majority would have spared the eviction of one dead gateway. It needs an agreed membership, and Pumice has none.

| other option | why not |
|---|---|
| Refuse the change while a member is lost | It misses a partition that is not detected yet, and blocks a revocation in the same file. |
| Mark the waiting reservations in every copy | Endpoints are not told when the wait ends. A restart from their copies would wait again, weeks later. |
| Wait for every configured peer at all times | One decommissioned seed would block every new rule. |

## Cost

While a gateway is lost and not evicted, a new block, destination or route opens no flow. A rule whose `public` changes then has neither address. `apply` exits with 1 and names the gateway, and so does `status`.

## What remains

- The wait needs one side that knows of the other. A side that has lost its disks, and whose `peers` names no gateway of the other, looks like the whole cluster. If the other side has seen it drain, neither waits. A gateway of 0.4.0 does not wait at all.
- A cloned host behind a partition still shares its original's tuples, since [refusing it failed](clone-wins-after-a-partition.md). The manual said that their bytes stay apart. That holds for TCP only: the tester's clone and original read each other's UDP replies, and the manual now says so.

`rules_that_two_sides_give_other_owners_keep_their_flows_and_open_none` relied on the bug for its set-up. Its gateways now have never met, and it keeps its assertions.

Tests: `configuration/acceptance.rs` in the simulator, and the model.
