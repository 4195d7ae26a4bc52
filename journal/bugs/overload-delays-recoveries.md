# New connections delayed the recoveries of a burst

**Found by** an independent model tester, on real processes and in the recorded runs: a 300,000-flow storm took up to 3.6 s on a few gateway cores, and in a lasting overload recoveries took up to 11 s.

In the model, 40 gateways are offered twice their capacity in new connections, and a dead gateway's flows all send within 200 ms. The longest stall was 8.8 s, and I had blamed all of it on the connections. A control run refuted that. Longest stalls in seconds, for three seeds:

| new connections | endpoints steer | routers steer |
|---|---|---|
| none | 8.7, 8.0, 8.2 | 6.8, 6.3, 6.7 |
| twice the capacity, queued | 8.7, 8.4, 8.5 | 7.9, 7.2, 8.5 |
| the same at shedding gateways | 11.2, 11.3, 10.1 | 10.4, 11.1, 7.9 |
| **the same, with the fix** | 9.7, 9.6, 9.0 | 6.9, 7.3, 7.8 |

**Cause.** A shedding worker read SYNs as fast as established flows' packets, because a refused opener sends nothing more and an ignored one resends. It went on doing so while misses were queued, and each refusal takes as long as a hit.

**Fix.** While established flows are queued, a shedding worker reads one batch of SYNs in a turn, like any other.

**Cost.** More SYNs are dropped during the burst, and their openers resend. Behind routers 17% to 20% fewer short connections completed in the run, and with steering endpoints 8% to 11% more. The change was not measured on real processes.

Test: `new_connections_give_way_to_the_recoveries_of_a_burst_at_shedding_gateways`.

## Open: the burst itself

The burst alone exceeds these gateways: its floor, the shortest span over which it builds no queue, is 2.2 to 2.6 s. No design meets 2 s here, so the earlier test, which demanded that, was wrong. But the stalls are three to four floors long. Without new connections and with steering endpoints, reading and answering probes takes about a fifth of the survivors' CPU in the first four seconds, and `Queued` an eighth. The 3,000 flows cause 15,000 recoveries, because waiting flows and bystanders leave gateways that are only busy.

Removing either suspected cause of extra work gains at most 0.6 s:

| experiment | longest stall, s | before |
|---|---|---|
| A search starts after a horizon, and not after 1 s. This halves the probes. | 9.6, 8.7, 8.6 | 8.7, 8.0, 8.2 |
| No `Queued`, behind routers | 6.2, 6.1, 6.7 | 6.8, 6.3, 6.7 |
| The same at shedding gateways, before the fix | 10.3, 11.1, 8.4 | 10.4, 11.1, 7.9 |
| No `Queued`, with steering endpoints (one seed) | 10.3 | 8.6 |

A second attempt removed the needless moves themselves. Each row is one run, with steering endpoints:

| rule | longest stall, s | recoveries |
|---|---|---|
| none | 9.0 | 15,700 |
| A flow moves only at every third timeout, unless its gateway is suspected. | 5.8 | 11,400 |
| It moves only once in its first 4 s, with the same exception. | 5.8 | 10,600 |
| It never leaves a gateway that it hears. | 8.1 | 14,700 |
| After 1.25 s it waits once, or half, its silence in place of twice. | 9.6, 9.2 | 16,000, 17,000 |
| The second and third rule, half the silence, and a shorter wait after `Queued` | 6.6 | 11,600 |

None reaches twice the floor, 5.2 s. The best ones spend their resends on dead gateways: with the first, a connect took 32 s in `zone_loss_on_a_lossy_network_has_a_short_tail`, which failed.

A device cannot tell a full socket from a dead gateway, and I found no cheaper way to tell it.

Test: `known_issue_burst_beyond_the_gateways_capacity_takes_over_twice_its_cpu_time`.

## A push storm is a lack of CPU

Servers pushed to 300,000 idle, uncached devices as one of five gateways died, under ECMP and steady traffic, with one worker each. [All six timed runs](../cost-of-corrections.md#the-later-corrections) missed P4, with a longest recovery of 2.5 to 2.8 s, four of them without CPU steal.
In one more run at `b597d55`, which took 3.2 s, `perf record` sampled the survivors at 999 Hz for the first 2 s of the storm. Each worker had 1,983 to 1,997 samples, so none waited. The kernel had 63% of them, and no function more than 2.8%. The machine's 32 cores lost 4.4 s to steal meanwhile.
The formula of [Sizing](../../docs/sizing.md#3-gateways) had counted only the dead gateway's flows, and now counts the idle ones too.

## Status

The burst is [fixed at the gateway](../one-scheduler.md#a-burst-beyond-capacity), and its test is now `burst_beyond_the_gateways_capacity_takes_less_than_twice_its_cpu_time`.

Before that, the two best rules were coded again with SYNs exempt, and both then pass the zone-loss test, but still take 5.8 s, against a limit of 5.2 s.
A move at every third timeout fails seven other tests, among them `device_finds_the_last_survivor_of_forty`. One move in the first 4 s fails the regression seeds, by a late recovery and a late reset.
