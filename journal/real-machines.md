# Faults on real machines, and the soak

## The problem

The lab's partitions and losses are emulated at the endpoints, and its kills are signals. A real partition also cuts gossip and relays, and a real power loss
comes back with ICMP errors. Neither had been tried. Nor had any process run for more than a minute.

## Declare the faults, or not

| option | effect |
|---|---|
| Declare each outside fault in the scenario | The checker excuses what the promises excuse, but one-way and partial partitions have no scenario action |
| **Declare none** | Nothing is excused, and the time to detect a dead gateway counts as recovery. Stricter than P4, so it may fail without a bug. |

I declared none, and kept the faults on the gateways' side, where the promises allow anything while one gateway is reachable. It passed at the first attempt, in one run of nine machines at MTU 1500:
375,000 flows, none broken, recovery at most 906 ms.

With [congestion control](congestion-control.md) its 75,000 flows make a large cluster, where devices search and resend more cautiously. Two more runs passed, on VMs with 2 cores. The p99 of recovery fell from 754 to about 500 ms,
but its maximum rose to 1,427 and 1,969 ms. I did not find out which fault gave the maximum. The first of them found [five needless refusals](bugs/refusal-after-a-partition.md). The table is in `docs/performance.md`.

A connection's p99 was 967 ms. I did not attribute that to a fault. A new device has no round-trip sample, so each dead gateway that it tries costs it 250 ms or more.

Endpoint machines were not paused or cut off from all gateways, since an undeclared outage of an endpoint would be a false violation. The lab's own `pause` and `isolate` cover that, on real processes.

## The soak

One 30-minute run of `scenarios/soak.toml` passed with 912,000 flows, beside builds that kept the machine's load average between 40 and 80. Random restarts would have hidden a leak, so two gateways and all endpoint
processes are never restarted. The largest resident size in each five minutes, in MiB:

| process | 0 | 5 | 10 | 15 | 20 | 25 |
|---|---|---|---|---|---|---|
| gateway 0 | 11.9 | 12.0 | 12.0 | 11.9 | 11.9 | 12.1 |
| gateway 1 | 11.7 | 11.8 | 11.8 | 11.9 | 11.9 | 11.9 |
| devices | 61.7 | 62.7 | 62.8 | 62.9 | 63.0 | 63.3 |
| backends 0 to 7 | 38.9 | 38.4 | 37.7 | 37.7 | 37.4 | 37.5 |
| backends 8 to 15 | 42.1 | 42.2 | 41.8 | 41.4 | 41.8 | 41.8 |
| clients | 36.4 | 37.4 | 37.5 | 37.9 | 40.2 | 41.2 |
| servers | 28.9 | 29.0 | 29.0 | 29.0 | 29.1 | 29.1 |

The clients' 4.8 MiB is the one rise, and comes in steps. It [is not a leak](bugs/soak-memory-growth.md).

The first fault run and this soak used builds from before the fixes in [congestion collapse](bugs/congestion-collapse.md) and the later changes to steering.
