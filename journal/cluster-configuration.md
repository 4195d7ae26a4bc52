# One cluster configuration, with generations

## Problem

In 0.3.1 each gateway had its own file, and no history. At a start or a reload it inferred the former plan from peers' uptimes, 900-byte backups at endpoints, flow records and two Bloom filters, within 30 s. That took about 2,000 lines and eight frame types, and each fix left a narrower bug:

- Two live flows could share a public tuple after a restart of all gateways, if a host was [silent](bugs/new-flow-precedes-the-former-flows-host.md) or the [route table was long](bugs/long-route-table-hides-a-route-over-an-egress-rule.md).
- Two ordinary reloads did the same with no fault: remove a route, and add it with another `via`.
- An address [newer than the last heartbeat](bugs/restart-precedes-the-backup-of-a-new-address.md) was lost, and an unused one [could not be removed](bugs/address-filter-refuses-unused-addresses.md).
- One connected client blocked the removal of an address, and with it any revocation in the same file.

## Design

The history travels with the configuration. What a change removes becomes a *retired entry*, so the check of a change is a pure function of the old value and the new keys, whoever is silent. `docs/development/protocol.md` has the rules.

The check has one rule. Each egress rule and route table is a *reservation*: sources, ports, and for each destination the endpoint that arbitrates the tuple. A change is refused if a current and a retired reservation give one tuple two arbiters.
The four special checks of 0.3.1 (changed layout, narrowed destinations, changed `via`, pool over a rule) follow from it, and a narrowed rule or a renamed service is no longer refused.

| decision | rejected | why |
|---|---|---|
| A fork is a set of heads, and a join is their union | A merge generation, made by whoever sees the fork | With three heads, gateways merge different pairs, and the merges are a fork again. A union converges in any order, which a property test checks. |
| During a fork one side opens flows | No flows on entries that differ | Two unrelated edits of a busy service would stop it. Only an entry that could share a tuple is blocked. |
| A release is local, and no generation | A generation for each release | Forty gateways would release at once, and race with operators: conflicts with no second operator. "No flow, and none can open" stays true once it is true, so gateways need not agree on when. |
| The digest has no time and no author | | Forty SIGHUPs at once give one generation. |
| A gateway gives no lease to an endpoint whose generation it lacks | The generation in `PlainSyn`, `CookieSyn`, `PlainGrant` and the XDP program; or a stale flag that stops all new flows | No data frame changes. With the flag, one endpoint that reports a false generation would stop a gateway; now it loses only its own lease. |
| Retired entries are in a clear header of the copy, and the endpoint reports counts | A query for each entry | The endpoint holds the pages anyway. Only retired entries are counted, so a thousand used addresses cost nothing. |
| The endpoint takes a list of an entry's flows once | A generation in each flow | A flow has no spare byte, and the state file would change. An opener does not know a routed flow's public address, so age tells old flows from new, and within the first four periods [the gateway does](#flows-of-a-new-pool). |
| Undo patches in the history | Former generations on each gateway's disk | A rollback then works through any gateway, with no disk. They are limited to 256 KiB, beside the latest. |
| Named JSON entries, deflated | The binary codec | A difference, a three-way merge and an undo are then one map operation, and a new key needs one line in each direction. |

## Checks

- The model (`model_check/release.rs`, 66,805 states) has two gateways that may restart from an old image, and two hosts. It holds, and each of five rules has a counterexample of 6 to 13 steps without it. It was written after the first implementation, and changed no rule.
- In 12,000 seeds with plain peers, an operator made 25,889 applies among the other faults, met 1,164 conflicts, and had 1,572 updates refused. No live stream of 173,233 broke.
- On real processes, 160 plain flows outlasted an upgrade from 0.3.1 and a rollback, one gateway or agent at a time, each by SIGKILL.
- The gateway, agent, wire and TUN crates grew by about 1,300 lines without their tests. The inference is gone, but history, rollback, forks, reset orders and the file rules are new.
- In the simulator, whose CPUs are infinitely fast, 10,000 services reach 40 gateways in 8.5 ms.

## What went wrong

- The first seeds with updates failed the check of P5 in 17 of 1,000. A backend had restarted, its address was removed and released, and only then did its idle client send. The address is no longer the cluster's, as after a removal in 0.3.1. Answering with RSTs for ever would keep every former address routed, so this is a documented limit, and the checker exempts exactly those streams.
- The gateway that makes generation 1 need not wait for silent hosts. In one seed, an update reached a replacement gateway before any heartbeat, so it took itself for that gateway and released a paused backend's address. An older endpoint with a copy now disproves it. Three more seeds of 12,000 then had no such endpoint in reach: every old host was silent while the replacement was updated. Always waiting `holder_timeout` would be simplest, but a new cluster could then correct no typing error in its first two minutes. So an early release only lifts the reservation, and the entry stays dormant until the wait is over.
- Two gateways of a new cluster made generation 1 from different files, and the conflict then refused the reload that made the files equal. A reload now ends a conflict whose other sides are only its old file or its result.
- A heartbeat that waits for a fetch first got no answer, which delayed a registration by 100 ms. A challenge in reply made the endpoint repeat it every 2 ms until the fetch ended. The gateway now challenges those endpoints once, afterwards.
- One seed of 24,000 had a client with a SYN cookie whose final ACK was lost until after the backend had counted. The model has no cookies, and the first design dismissed them since no flow exists yet. A count of zero now waits for them. Withholding every count meanwhile failed 6 of 60,000 seeds, since a dormant entry then stayed so.
- A gateway applied a service at its own address, because it compared only its peers'. That was harmless while files were local, and is not once the change spreads.
- The longest heartbeat had 12 bytes left, and the report needs up to 173. A service's two thresholds can be replaced by one that covers every tuple, which frees up to 208.
- An order to reset could not complete in a cluster without a live endpoint, since releases waited for readiness. An order declares the silent endpoints' flows lost, so it needs none.
- An egress selector names addresses and ports, not a layout. After a fork that gave the same ports two layouts, flows of the surviving one count for the retired one too, and delay its release.

## What real processes showed

An independent model tester broke five rules on real processes, each by a case that the model leaves out: it assumes that gateways know every host, and that some holder of the latest copy is heard first.

| finding | cause | change |
|---|---|---|
| After all gateways were replaced from an old image, a host without a copy got a live flow's tuple in 4 of 6 runs. | It registered before the hosts with a copy. One seed of 60,000 had shown it too. | Such a host waits until a copy has been met, for at most 2 s. A longer wait would only move the limit, and delays every new cluster. |
| One side of a partition released an entry that a new host on the other side used. | Uptime alone made a directory complete. | The loss of a peer stops releases, and keeps released entries dormant until it has been back for `holder_timeout`. Ending that at the peer's return dropped the entry before its hosts had registered. |
| A restarted gateway released an entry for which its peers awaited a paused host. | Releases were purely local. | A summary lists the entries that silent hosts may use. One flag for all entries would let one dead host block every release. |
| An order reset no client of a silent backend on a renamed address. | The lookup waited for a warm directory. | The evidence that suffices for a release suffices here. |
| A side that was over 256 generations behind lost its edit silently. | Any earlier number counted as an ancestor. | The 8,192 earlier ancestors keep four bytes each. At first a still earlier number counted as an ancestor, which only moved the loss. It is now a conflict, which costs a needless `--resolve` if that copy had no edit. A version vector would be exact, but 40 gateways make one generation together, so it has no single author. |

## What no design without a quorum can do

Two sides of a partition that each add a route, with different `via`s and one pool, can both reach their servers and use one tuple. The conflict is named when they meet. [That proved avoidable](bugs/partition-shares-a-tuple.md): new tuples now wait for every member.
A gateway cannot know a host that has been silent since before its start, or has started behind a partition. It first waited `holder_timeout` for one, and a reader's tests then showed a shared tuple and a stalled flow. Now only a reset order ends that wait. The cost is one order after each restart of all gateways, and after each loss of one for good. A list of the known hosts in the saved state and the copies would avoid the first.

## The second of two quick updates

An offer names the version that it replaces, which the gateway knows from the last heartbeat. After a first update that version was outdated, so the endpoint ignored the second update's offer until its next heartbeat.
In seed 9000000000780005463, a flow opened on the new ports meanwhile, every gateway was replaced, and no process had that generation. An endpoint now answers such an offer with a heartbeat, which leaves a few round trips.
Closing that window too would delay every new flow of a host until it reports the generation, at each update. It stays a limit, since it takes the loss of all gateways and of their disks.

## Flows of a new pool

An endpoint lists an entry's flows four heartbeat periods after it has learnt of the entry. A routed flow that opened on a new pool within that time was in the list, and kept the former pool reserved for its whole life.

| option | why not |
|---|---|
| The public address in every `Accept` | Each flow and the state file would grow, and after a pool has shrunk the address fits both pools. |
| The gateway's version behind the `Accept` | The endpoint may never hold that very version, and the numbers of a fork are not comparable. |
| **The ids of the retired routes that the flow does not need** | Chosen. An id always means the same flows, so the note is valid before the copy arrives, and for no entry that is retired later. |

The frame is sent only while a route is retired. If it is lost, or the agent restarts, the flow counts as before, which is the safe side.

## Updates in all kinds of seeds

At first only seeds with plain peers drew updates, and none of them had routes, lists or partitions between gateways. Changing the existing seeds would have changed every regression seed, so an offset adds an operator to any script.
Each edit also revokes an unused identifier. A revocation outlasts conflicts and rollbacks, so at the end every gateway must have that of each edit whose gateway still runs.

| first failures | cause | change |
|---|---|---|
| 2 of 15,000 with agents | The operator had renamed a service to one without backends, behind a lasting partition. A gateway with a partial directory rightly does not refuse such a connect. | Only seeds with plain peers rename a service, where it retires an entry that flows need. |
| 2 of 6,000 with plain peers | A rule's `destinations` had lost the server of a dead host's flow, and the entry was released. | None in the product. It is the limit of a released address, and the checker and the guarantees now name this form. |

## A start of all gateways without state

The limit's test showed only a shared public port, toward two different servers. It now shows the shared tuple and the reset of the old flow, and that saved state prevents both.
Avoiding the ports that a late copy may claim is not possible: an unknown generation may have given any port to any host. The same inputs also arise in a new cluster, which must open flows.
So the packaged unit now saves the state by default, through an argument. A key in the file would have made 0.3.1 refuse that file after a rollback.

## More entries with flows than a heartbeat lists

A report had the 12 lowest ids that may have flows, and said nothing of higher ones. Once a table could have a list of ports, one edit retired hundreds of entries. With flows on 30 of 61, 49 were still retired after 13 s, and 37 of those showed no flow and an awaited endpoint.

| option | why not |
|---|---|
| A longer list, or a bitmap over the copy's entries | 32,768 entries need 4 kB, and a bitmap has no counts. |
| Ranges in turn, of which a gateway keeps only the latest | Two hosts may never show an entry's range at the same time, and `status` would flicker. |
| **Ranges in turn, which a gateway joins** | Chosen. A count of 0 is final, so an old one is safe. They are dropped with the copy's version, since a copy also reports 0 for an entry that it lacks. |

A range lasts 1.5 periods, so that each gateway gets it without a cursor for each. A lost heartbeat costs one more round. The round takes about a minute for 425 entries with flows; pages like those of the service table would be faster.
