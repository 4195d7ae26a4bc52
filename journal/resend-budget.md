# Vanished peers and the resend budget

## Problem

Devices lose power or coverage all day, and a backend keeps pushing to them. Each such flow resends for `user_timeout`. `ResendBudget` had eight tokens, which only answers and a timer of 8 a second returned, so these flows held them all.
A live flow that needed a second resend then waited for twice its silence, again and again. On real processes, 3,000 vanished clients raised the longest push after one gateway's death from 1.1 s to 7 s.

The budget took silence for a queue. But silence is what a vanished peer, an outage and a dead gateway produce too, and slowing down helps in none of those.

## Options

The module `vanished_peers` has one backend with 500 live and 3,000 vanished flows. The other columns are tests of the module `congestion`. Each cell is one simulated run, and a dash was not run.

| option | two of four gateways die: longest push | the live device is away for 1 s | 14 of 40 gateways die, 10 s queues: longest stall (limit 90 s) | a host's full link: completed connections (limit 27,000) | 100 flows at 64 kbit/s |
|---|---|---|---|---|---|
| the former budget, no vanished peer | 46 ms | 1.2 s | 83 s | 27,800 | complete |
| the former budget | 324 ms | 3.5 s | | | |
| no budget | 42 ms | 1.3 s | **113 s** | **24,700** | - |
| no budget, and no skipped backoff | 42 ms | 1.3 s | **117 s** | 28,700 | **time out** |
| hold a resend while older waits are still being answered | 317 ms | 1.3 s | **103 s** | 29,200 | complete |
| a budget from a late answer until a timely one or a pause of 250 ms | 42 ms | 1.3 s | **101 s** | **26,700** | complete |
| the same, with a pause of an eighth of that answer's duration | - | - | 87 s | - | - |
| the same, until four timely answers for each late one | passes | passes | passes | 27,800 | complete |
| **the same, with `Queued` as a late answer, and no skipped backoff** | passes | passes | passes | passes | complete |

Without `Queued`, the hits of an overloaded gateway hid its misses: `overloaded_gateways_serve_established_flows_first` had a longest stall of 10.5 s, for 9.0 s before and 9.1 s with it.
With two timely answers for each late one, the full link completed 26,500. A limit of eight saved tokens failed the storms under a flood, whose answers arrive in bursts.

## Decision

Only late answers and `Queued` start the budget. A vanished peer causes neither. While live flows' late answers do apply it, vanished flows compete for tokens, but the end of those answers resumes every deferred flow at once.

That removed the bucket's capacity, its refill by a timer, the conditions under which a first resend took a token, and the 20 skipped backoffs a second. It added the balance of late and timely answers.

With a tenth of the datagrams toward the live device lost, the sum of the longest pushes in 20 rounds was 10 s without and 87 s with vanished peers. In 100 rounds with the last two rows it is about equal with and without them.

On real processes, with 3,000 vanished clients and routers that take 0.8 s, the longest of 500 pushes now takes 0.74 s (one run). The storms of the lab have not been timed on a quiet machine since this change.

## Wrong guesses

- **The budget can simply go.** An earlier ablation had shown little gain, and the first nine storms agreed. Two tests that it had not covered did not: in both, flows came close to `user_timeout` or reached it.
- **Order can replace tokens.** A queue delivers in order, so a flow need not resend until a younger wait has been answered. That needs two timestamps and no list. But it stops every resend while answers trickle in, also when those answer resends that found a working gateway. It failed ten tests, and three narrower forms each failed two of a smaller set.
  Telling the two apart needs each flow's time of its last transmission, for which a flow has no room.
- **A budget for each peer.** A backend sees only a public address and port, so it cannot tell which flows share a device.

## Cost

The skipped backoffs had been added for single misses of P4 under 5% loss. They were allowed while few tokens were spent, which vanished peers prevented too, and a device never had them.
Without them, the longest of 30,000 stalls with a tenth of the round trips lost rises from 0.9 to 1.2 s. An overloaded host completes 87,500 connections for 80,700, with half the recoveries, and one behind a full link 29,600 for 27,800.

`overloaded_gateways_keep_p4` demands over 18,000 completed connections. The former budget had 18,037, and a dozen variants had 17,846 to 18,093, so that figure does not tell them apart.

Thirteen loads on slow links, from 40 to 3,000 flows, ran in eight variants each, with the row "from a late answer until a timely one" beside the former budget. Of those 104 runs, 34 timed out before and 32 after.
The others took up to a quarter longer, and one four fifths longer. Flows that start together resend freely until the first late answer.
