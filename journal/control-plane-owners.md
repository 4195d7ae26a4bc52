# Owners for the gateway's control plane

## The problem

`impl Controller` was in 15 files, and each could write all 48 fields. None of that logic had a unit test, because a test needed a whole controller. `handle_timeout` made its calls in an order that nothing explained.

## The decision

`Controller` dispatches, and passes effects from one component to the next. A component reads a `Context` (the time, the configuration, the policy and the results of the last lease check), gets other components as arguments, and never imports `Controller`.

| component | returns | new unit tests |
|---|---|---|
| `KeyCoordinator` | whether the snapshot must change | 4 |
| `Membership` | a change of state, a peer's new entry, the endpoints to challenge | 6 |
| `Timers` | the timers that are due, in a stated order | 2 |
| `Placement` | whether the snapshot must change | 3 |
| `EndpointDirectory` | a verdict, an answer for a conflicting process, the results of a lease check | 5 |

| question | chosen | rejected, without being built |
|---|---|---|
| How does a component send? | It gets `&mut Outbox`. | Returning frames. They borrow their bodies, so each would need an owned copy. |
| How is a `Context` made? | By a macro, which borrows single fields. | A method borrows all of `Controller`, so no component could then be changed. |
| A heartbeat needs the configuration's consent halfway. | `verify_heartbeat` and `admit_heartbeat`, with the controller's check between them. | A callback, which would need `&mut Controller`. |
| The registry wrote the balancers. | It queues `OfferChange`s. `Placement` applies them before it changes weights or rebuilds, and counts them in its deadline. | Applying them after each write, which a new caller could forget. |
| A change of state makes the gateway send a key report, a configuration summary and its status. | `set_state` returns whether it changed, and the controller sends at once. | Events that are handled at the end of the turn. Two changes in one turn would then give one report, which is a change of behaviour. |

## The evidence

`testing/traffic-digest` hashes every datagram of each scripted cluster. Each row compares a commit with its parent. Other changes arrived between the rows, and added clusters.

| commit | clusters | differing |
|---|---|---|
| Extract `KeyCoordinator` | 2,467 | 0 |
| Extract `Membership` | 2,483 | 0 |
| Name the timers | 2,483 | 0 |
| Rename `Census`, `RareLeases` and `is_warm` | 2,483 | 0 |
| Extract `Placement` | 2,483 | 0 |
| Extract `EndpointDirectory` | 2,483 | 0 |
| The last five together, after their rebase (`ac3191e2` against `69a637d6`) | 2,557 | 0 |
| A planted change: `Timer::Status` runs first | 2,557 | **693** |

The first six rows were measured before the commits were rebased. All 526 tests pass with the planted change, so the tests alone would not have shown a wrong order. Counters, logs, the admin API and XDP are outside the digest. The controller's speed was not measured.

## The second round

`impl Controller` had grown back to three files and 36 fields, because the configuration and the evictions had no owner.

| type | has | new unit tests |
|---|---|---|
| `ConfigCoordinator` | the store, the fetches, the wait for a copy and the deferred endpoints | 2 |
| `HolderCoverage` | whether the gateway knows every holder, from five observations | 2 |
| `Evictor` | the exchange, and what an order ends | 1 |
| `EndpointOutbox` | the header of the answers | 0 |
| `Responder` | the order of a heartbeat's stages; it borrows three components | 0 |
| `Inspector` | twenty queries, behind a shared reference | 0 |

The digests of all 2,802 clusters were equal after the first four and the last, and again after `Responder`. With only the owners, `controller.rs` would have grown to about 1,300 lines, since the public methods of the other two files moved into it. `Inspector` and `Responder` own no state, and exist to limit what their code can write.
This round deleted no mechanism, and added about 800 lines with the tests. `duplicates` found no copied logic worth sharing in the control plane, and no public function is unused. The only code left for a gateway of 0.3.0 was an endpoint's check before a handover, which is gone.

## What it cost, and what remains

- The crate grew by about 2,100 lines: the tests, their fixture, longer signatures and methods that only delegate.
- `Controller` has about 24 fields, where the aim was about 10. `controller.rs` has about 1,040 lines, because it has the public commands and each sequence that spans components.
- `Membership` still writes the registry: the catch-up adds former incarnations, and `Visibility` sets `is_lapse_confirmed`. `Placement` drains its queue of offers.
- `is_snapshot_stale` remains. Setting it also triggers reports to peers, so a snapshot for each component would change the traffic.
