# Review of the faster miss path with XDP

An independent model tester read [the changes to the worker's misses](../worker-miss-cost.md), the program's refusals of SYNs and the rings' interrupts, and ran them on real processes.

## Found

- [A FIN or RST overtook the data of a missed flow](../bugs/fin-overtakes-an-admitted-miss.md), a regression. Fixed.
- [One packet caused queries without end](../bugs/returned-miss-is-parked-forever.md), as in 0.4.0. Fixed.

## Tried

Each case is `pumice lab run --xdp` with its own seed, on 8 cores of a busy machine, before those fixes. A gateway dies as a burst moves 14,000 to 60,000 flows, beside 1,000 new connections a second. Each ran once, unless it says otherwise.

| case | result | longest stall, ms |
|---|---|---|
| A second gateway dies 200 ms later, with a skew of 2 | passed | 811 |
| The busiest backend is paused for 2.3 s | Passed. The slowest connection took 4.55 s, and 4.54 s with 0.4.0. | 2,568 |
| 15,000 flows are forgotten and 15,000 have swapped backups, and three backends die, restart and move | passed | 309 |
| Requests of 3,000 bytes | passed | 689 |
| Routers with modulo hashing, a drain and a restart | passed | 457 |
| An inside round trip of 130 ms, so that each parked packet times out | passed | 1,424 |
| The survivor is paused for 620 ms | passed | 851 |
| A cache of 2,048 entries for 30,000 active flows | passed | 464 |
| A rolling upgrade from 0.4.0 | passed | 760 |
| 70,000 further connections a second, of which 48,173 were refused | passed | 438 |
| Symmetric NATs and IPv6 | passed | 666 |
| The same with 2% loss and duplicates on both networks, six runs | Four passed. Two had one timeout in 60,000 flows, in the final sweep. | 3,392 |
| The same, and backends send first on half of the flows | 14,083 flows timed out, and 14,008 with 0.4.0. | 3,113 |

The timeouts are those of [idle devices behind a NAT](../../docs/guarantees.md#limits-of-devices-behind-a-nat), since these runs had a `user_timeout` of 8 s. One of the two single ones was traced: its device had last sent through the dead gateway. The other run kept no history.

## Read

| part | verdict |
|---|---|
| The ring's `unsafe` blocks | Sound. A record lies within the double mapping, and the published position never passes a borrowed record. A prefetch dereferences nothing. |
| The lagging position | No wake-up is lost. The worker publishes the exact position before `poll`, which checks it again. No record starts at the lagging one, which is unaligned. |
| Slots of the scheduler | Each path out of the table returns its query once: an entry, another frame, a timeout or a refusal. |
| SYNs that wait behind misses | Only misses whose holders have room delay them, as on sockets. Lost queries leave the shared window at the first timer after 100 ms. |
| The program's refusals | A limit ends 50 ms after the worker's last turn, and a full ring of reports passes the SYNs on. |
| A wait that `Queued` has announced | The limit only makes a deadline earlier, and the flow is rescheduled. |
| Order | A packet with an attached backup can still overtake an earlier miss of the same turn, which then waits for its own answer. It could already overtake a queued one. This was only read, and no promise covers it. |

## Changed tests

| test | verdict |
|---|---|
| `datagrams_take_the_ring_and_the_socket_when_it_is_full` | Stricter. The burst grew with the ring and must still overflow it, and a second one crosses the ring's end. |
| `forwarder_returns_a_miss_whose_query_is_lost` | As strict. It counts the used slots in place of five rounds. |
| `forwarder_sends_each_queued_miss_once_and_frees_its_slot` | Stricter, by the same count. |
| The scheduler's tests of overdue requests | Unchanged but for the new argument. |

## After the fixes

- `every-fault`, the small cache and the case of forgotten flows passed again.
- Of 75,000 fresh seeds with the XDP model, one failed. In 2,000,700,155,103, three flows wait up to 2.2 s. It fails alike in 0.4.0. Routers send the ACKs to a dead gateway for 0.9 s, and the next resend goes to one that has exited, as in the [known resends to failed gateways](../bugs/fresh-seeds-are-late.md#resends-to-failed-gateways).
- `busy_flows_keep_every_promise_and_mostly_stay_in_the_kernel` failed once at idle priority on the loaded machine, and its message was lost. It then passed on cores of its own, and at idle priority.
- `messages_longer_than_the_socket_buffer_arrive_whole_before_the_end` failed once, because the dropped end of its socket stayed open. The likely cause is a child that another test was spawning. It now shuts that end down, as the product does. A second reader found the assertions unchanged.
