# An overload that sustained itself

**Found by** [the storm](storm-collapse.md), and reproduced with a model of capacity in the scripted network. Three survivors each handle 100 frames a second behind a bounded queue, which inside traffic passes.
1,500 devices send within one second, and then load the cluster to a quarter.

**Root cause.** Once a queue is longer than the resend interval, it holds several copies of each segment, each through another gateway and so each a cache miss. Probes time out, so all gateways are suspected, and
suspects are probed again. The useful share of the capacity falls below the offered load, and flows reach `user_timeout`, which breaks P1.

**Fix.** Silence cannot tell overload from an outage, but a late answer can. If the first answer to a search takes over 500 ms and two round trips, the host backs off: resends double from 1.5 s to an eighth of `user_timeout`,
flows stay on their gateway, suspects are not rechecked and a search has one round. A timely answer ends that. An outage gives no late answers, so it has only the
[backoff on silence](congestion-collapse.md), which was built at the same time and is in none of the rows below but the last.

| time to drain, by queue length | 0.1 s | 0.3 s | 1 s | 3 s |
|---|---|---|---|---|
| before | 36 s | 39 s | 90 s | not in 300 s; 142 flows broke |
| backoff from an answer later than 100 ms | 52 s | 51 s | 96 s | not in 300 s; 114 flows broke |
| from 500 ms, with no rechecks, narrow searches and no moves between suspects | 36 s | 41 s | 61 s | 78 s |
| and a search every 3 s instead of 7 s | 36 s | 41 s | 56 s | 77 s |
| with the backoff on silence too (kept) | 75 s | 70 s | 65 s | 73 s |

The backoff on silence doubles the time with short queues, probably because the last flows wait while the gateways idle. It stays, since it also covers a saturated network and ECMP.
The short-queue test was drafted with a limit of 50 s before that merge, and has the same 100 s as the deep one.

The changes in the third row were made together and not measured apart. A fixed 1.8 s gained little: 600 devices took 71 s instead of 89 s at 3 s. That version also ignored an answer to any search but the latest, so it never saw a queue longer than 1.7 s.

**What remains.** This backoff needs an answer. Short queues give no late ones, but hold no copies either. A queue beyond a token's 4.2 s looks like an outage. Under ECMP the agent sends no probes, and so backs off only on silence.
A flow that has backed off finds a returning path only at its next resend, up to 15 s later. A gateway that dies before a host has seen the overload end costs it 1.5 s or more. This was measured only in the model.

Tests: the module `overload`.

[Congestion control](../congestion-control.md) has since been built.
