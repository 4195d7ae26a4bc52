# Where a storm waits

## Problem

A gateway that drops misses makes every endpoint guess when to resend. One that queries them all at once moves the queue to a holder or a link, where duplicates cost as much as first copies.
So the gateway holds every miss, tells its sender with `Queued`, and paces queries and SYNs by the delay of their answers. [failover](failover.md) has the endpoint half and the results.

## What each rule gained

Each row is one change, measured in the simulator's congestion model when it was made.

| rule | case | without | with |
|---|---|---|---|
| A query is repeated only on evidence of loss, and keeps its slot. Timeouts scale with the horizon. An answer frees all earlier slots of the shared window. | 13 of 40 dead | 36,000 flows lost | none |
| The delay that eight holders have in common is not charged to any of them. | busy links | 1,044 refusals | none |
| A SYN is refused for its own wait, not for the age of the backlog. | busy links | 33 refusals | none |
| A holder's smallest window is 2, not 4. | slow backends | longest stall 62 s | 23 s |

## Wrong guesses

- A target delay of 20 ms, with a baseline that followed the delay without limit, adopted its own queue as the baseline: stalls of 75 to 101 s. The target is 50 ms, and only a round in which all answers are late counts, so jitter does not.
- A large minimum for the shared window made overloaded gateways stall for 68 s.
- Pacing SYNs only after 1 s or 3 s of delay left 458 and 116 of the 1,044 refusals.

Rejected without a measurement: marker frames to measure each queue, a `Query` after each `Syn`, and a separate FIFO for held bytes.
