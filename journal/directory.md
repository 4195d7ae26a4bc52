# The directory

## Problem

A worker reads the directory twice for each packet of an internal flow, and once otherwise. The controller renews thousands of leases a second, and
3,000 endpoints join a cold gateway within a second. A worker must know an endpoint before that endpoint hears *accepted*, or its first SYN is turned away.

## Publishing to workers

| option | result |
|---|---|
| A reader-writer lock | Not built. Every packet would write a shared cache line, and a preempted controller would stop all forwarding. |
| A change log that each worker applies to its own copy | Not built. An idle or paused worker makes the log unbounded. |
| One immutable map, copied for each change | Measured below. The cost grows with the directory, and the last worker to leave a snapshot pays for freeing it. |
| **128 copy-on-write shards, with leases in atomics** | Chosen. A renewal publishes nothing. A worker pays one atomic read a datagram. |

One join, from the heartbeat to a published snapshot, with a publication after every heartbeat (the worst case)
and no I/O. `gateway_cost`, alternately, on a busy 32-core EPYC VM; one shard is `SHARD_COUNT = 1`. These means are over a directory that grows from empty to the stated size.

| endpoints | one shard | 128 shards |
|---|---|---|
| 3,000 (three runs) | 32, 32, 31 µs | 9, 14, 9 µs |
| 30,000 (one run) | 261 µs | 11 µs |

A renewal takes 1.3 to 2.4 µs at either size, so the two system calls around it are the cost of a heartbeat. [The cost of heartbeats](heartbeat-cost.md) has the measurements.

## Which process is younger

The first idea was to estimate a process's start as "now minus its uptime". That is wrong for a delayed heartbeat: one from a dead process, held up for 2 s, makes it look 2 s
younger and lets it fence its own successor. A heartbeat was sent between its nonce's issue and now, which gives an interval for the start. Disjoint intervals decide, and when they overlap
the counters do. `delayed_heartbeat_does_not_make_its_process_look_younger` holds this.

No list of departed incarnations is kept. A late heartbeat of one is older than the incumbent, or has an expired nonce, or has too low a counter.

## Other decisions

- **A goodbye needs no nonce** if it names the registered incarnation. It is authenticated and stays true for ever, so a replay is harmless, and an exiting process need not wait for a round trip.
- **Departed and lapsed entries have no timer.** They are the evidence for resetting a flow that wakes up hours later. They go, least recently heard first, only when the directory is full.
- **Challenges are counted, not timed.** After a pause of the gateway, every lease has lapsed and a time window for challenges would have passed too.
- **A peer's directory is only a list of whom to challenge.** Copying entries would let a paused peer revive a departed address (P6). The price is that a cold gateway does not learn of
  earlier departures, so once every gateway has been replaced, a flow to a departed endpoint ends by `user_timeout` and not by a reset.
- **Readiness compares with peers.** "Most of my endpoints have lapsed" alone would withdraw every gateway at once when a rack of backends dies.

## The balancer

| option | pick | rebuild | why not |
|---|---|---|---|
| Rendezvous hashing | O(n) | none | 3,000 hashes for each SYN |
| A ring | O(log n) | 100 points a backend | shares off by about 10% |
| Maglev | O(1) | a table of 100 slots a backend | too slow to rebuild for every join |
| **A weighted trie of identifiers** | O(log n) | one sort of n items | chosen; only this one was built |

The first version rebuilt a balancer for every join, so n joins cost n². A balancer is now rebuilt at most once in 10 µs for each of its backends: a new backend
of a 3,000-backend service takes flows up to 30 ms late. The directory entry itself is never delayed. The join figures above include these paced rebuilds.

The first measurements were wrong because of that pacing: the benchmark's clock stood still, so the balancer was built once and every flow went to one backend. A join that cost the same
with 8 and with 3,000 backends gave it away. Spread over 3,000 backends, a miss costs about twice as much. The benchmark now prints how many backends it used.

Shares are exact. The price is consistency: removing one of 200 backends moved 3,818 of 200,000 picks (1.9%), where 0.5% is the minimum. That is cheap here, because
the record pins a flow to its backend, and only a SYN repeated across the change can notice. Skipping a lapsed backend moves only its own share.
