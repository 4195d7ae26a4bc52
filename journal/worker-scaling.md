# Scaling with workers and flows

## Problem

Eight workers should forward seven times what one does, and ten times the flows should cost at most 30%.

## Roofline

Workers share no table that they write, so the limit is 8. About 85% of a packet's 8.3 µs is the kernel's. Ten times the flows can add at most about three cache misses to a lookup,
for the shard, the index and the entry: 0.3 µs at 100 ns each, or 4%. Building the load was the whole job, and the product was not changed.

## The load

A veth's ring holds 256 frames and drops the rest, so one window for eight workers would lose packets whenever one queue stalls. Each worker has its own loop instead: multi-queue veths, XPS from core *n*
to queue *n*, and packet sockets that fan out by core. A reply in another lane's queue fails the run. This balances the workers exactly, which real traffic does not; `docs/performance.md` has that bound.

| setup | load average | 1 worker | 8 workers | gateway cores busy |
|---|---|---|---|---|
| first run | 56 to 78 | 79,000 a second | 127,000 | 78%, 13% |
| `nice -n -20`, kernel threads included | 50 | 91,000 | 419,000 | 75%, 42% |
| `max_batch_delay = 0`, and the load polls every 100 µs instead of 10 | 16 | 98,000 | 945,000 | 100%, 100% |

The last row changes two things, and the machine was quieter too, so the gains cannot be separated. The clue was one worker at 75%, which noise did not explain. With 1,000 backends a moderated turn
lasts up to 3 ms, and a request and its reply take two turns. A window of 224 then allows about 75,000 packets a second, however fast the worker is. Real senders have no such shared window.

## Result

In the two rounds with full cores, 8 workers gave 9.6 and 8.4 times one. In the one such round with 3,000,000 flows, the rate fell by 9%. The other rounds had idle gateway cores, at load averages of 29 to 47,
and gave 3.8 times and a fall of 50%. The rate for each CPU-second did not fall with idle cores, so there is no sign of contention between workers. Three clean rounds need an idle machine.

On an idle VM, `ff2b46f` gave 8.2, 5.7 and 7.9 times, and `8a788f8` 5.3, 6.2 and 6.8. Eight workers hardly changed (medians of 865,000 and 846,000); the single worker did (109,000 and 147,000), and the two series were not
alternated. So the earlier "met" rested on a slow single worker. Four workers, alternating with `66d67c0`, gave 432 and 433 thousand before and 454 and 452 after, so the workers have not become slower. A profile of one and of eight workers puts the whole gap in the kernel, 6.6 against 8.1 µs a packet, with Pumice's own code at 0.95 and 0.90.
A hashing loop on 8 and on 24 cores was no slower than the spread between single runs, which speaks against shared physical cores, though weakly.

## Lost requests: the load's own rings

Two runs with 8 workers failed because requests got no reply, one of them 141 of 600,000 while the flows were being opened. The guess was that a preempted generator makes the gateway challenge its backends all at once. A run with the
drop counters sampled had lost nothing, but it had no stall either.

Stopping the load twice for 1.2 s reproduced it in two runs of three, with 86 and 52 requests lost, and the counters showed where:

| frames dropped at the inside veth | towards the gateway | towards the load |
|---|---|---|
| the two failed runs | 140, 430 | 408, 142 |
| answers to challenges wait for the heartbeats' window (three runs) | 0, 0, 0 | 115, 123, 1 |
| and the gateway's interface has a queue, as a card has (two runs at 0.9 s) | 0, 0 | 0, 0 |

A heartbeat that is 250 ms late gets a challenge, so a stall causes up to 1,000 of them, and the load answered each at once. Both bursts were outside the window that protects the rings of 256 frames, and the scripted devices never retransmit. The gateway
lost nothing itself. Its burst is one small datagram for each late backend, which a real interface queues.

A stall can still fail a run, but with its cause named: once the heartbeats are 1 s late the leases end, and the gateway rightly answers `Unreachable`. That ended three of three runs with two stalls of 1.2 s, and one of three at 0.9 s. A failed run also prints the drop counters.
It also ended two forwarding runs on a busy machine. The controller answers heartbeats every 8 ms, so their window of 16 left only a factor of two over the 1,000 a second needed. It is now 32, and the requests' window is 208 instead of 224.

XDP was not scaled. One generator for each worker cannot load it.
