# A shortage of CPU sustained itself through heartbeats

**Found by** an independent model tester. 40 gateways and 3,000 backends were confined to two cores for 45 s, with a `user_timeout` of 30 s. Over half of 10,000 established flows timed out, while most new connections were admitted.

## Cause

Every reaction to lateness added work. A late answer drew retries from 50 ms on. A late heartbeat drew eight challenges, a watcher's suspicion drew one from every gateway, and lapses drew relay hints and catch-ups. The period even shrank, since it follows the endpoints in lease. Queries failed after 600 ms, so their answers were wasted, and each failure moved a flow to another miss.

## Fix

- **`HeartbeatPacer`** doubles the period for each second in which a third of the arriving heartbeats are late, repeated or lapsed, up to an eighth of the configured rate. The period then shrinks by 1/16 s a second. Dead endpoints send nothing, and so change nothing. A gateway with at most 250 endpoints never reacts.
- **While congested,** a gateway challenges an endpoint that it does not watch once in a period, sends only the periodic page of relay hints, repeats catch-up requests once in a period, and advertises a horizon of half the period. Repeated queries back off.
- **New connections are refused** after three samples in a row in which an eighth of the heartbeats found their lease lapsed.
- **Endpoints** retry after two round trips at the earliest. With a period above 1 s they wait a quarter, a half and a whole period, and twice the round trip of the host's latest answers, [while any gateway answers](paced-heartbeats-delay-ordinary-recoveries.md). A gateway that takes 1 s to answer is no watcher.

A period that differs between gateways broke two assumptions:

- A healthy gateway withdrew when most backends died, since a congested peer still counted them. Heartbeats now report the longest period (tag 22). A gateway or endpoints of version 0.4.0 lack that, so it can still happen during an upgrade.
- A UDP backend waits for a silent gateway by the period that it knows. So a gateway opens no flow with affinity while a backend may have stopped waiting and has not confirmed the longer period. This was found by reading, and no scenario tests it.

## Measurements

In the simulator, 16 gateways and 300 backends have a tenth of the real rate, and get half of the capacity that they use for 60 s. Each host has a queue in each direction, which data shares. The cells are lost flows of 200, from one run each. Each row includes those above it.

| change | both, queues of 0.5 s | gateways, 4 s | backends, 8 s | both, 8 s |
|---|--:|--:|--:|--:|
| before | 190 | 200 | 197 | 200 |
| the period doubles once in a period; fewer challenges | 0 | 107 | 23 | 200 |
| it doubles each second; fewer hints | 0 | 33 | 15 | 200 |
| slower retries, the horizon, the queries' backoff, slower catch-ups | 0 | 1 | 5 | 200 |
| the host's round trip; no slow watchers | 0 | 0 | 1 | 200 |

The first guess, that a longer period suffices, was wrong: endpoints learn of it only through the queue that their retries have filled. The passing tests use queues of up to 4 s at one kind of host, or 2 s at both. The last two columns stay open as a known issue: four full queues make a round trip as long as `user_timeout`.

The tester's scenario, with release builds on eight quiet cores, alternating:

| build | established flows lost | new connections refused, of 12,400 | p99.9 of exchanges, s |
|---|---|---|---|
| 0.4.0 | 4,042; 4,901; 4,064 | 3,041; 3,493; 3,177 | 28.4; 28.4; 28.8 |
| fixed | 0; 0; 0 | 1,832; 1,586; 1,609 | 5.1; 0.8; 3.0 |

A restart of all gateways during a shortage was not run again.

**Cost.** After a shortage, leases are up to eight times as long, and return to normal within three minutes at 3,000 endpoints. Meanwhile only watchers notice a crashed backend promptly, as in a larger cluster. Heavy loss counts as congestion.

Tests: the module `control_overload`.

Of 41,100 fresh seeds in seven families, run before the last change of `Queued`'s estimate, one failed: 1000007208148 exceeds the simulator's 100,000 datagrams, most of them SYNs that backends without a listener reject. It sent 48,000 before. The runs first differ at 0.18 s, in what backends send, and [a lost goodbye then delays the refusals](search-for-a-listener-repeats-backends.md).
