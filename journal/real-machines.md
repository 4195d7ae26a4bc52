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
but its maximum rose to 1,427 and 1,969 ms. I did not find out which fault gave the maximum. The first of them found [five needless refusals](bugs/refusal-after-a-partition.md).

A connection's p99 was 967 ms. I did not attribute that to a fault. A new device has no round-trip sample, so each dead gateway that it tries costs it 250 ms or more.

Endpoint machines were not paused or cut off from all gateways, since an undeclared outage of an endpoint would be a false violation. The lab's own `pause` and `isolate` cover that, on real processes.

## With overload control at endpoints

One more run, on the same kind of VMs, after endpoints began to shed connections and outside SYNs got their own socket. It passed, and the new shedding refused nothing under loss and delay.

| commit | flows established / broken / refused | recovery p50 / p99 / max | stall max | connect p99 |
|---|---|---|---|---|
| `f511174` | 374,995 / 0 / 5 | 11 / 506 / 1,427 ms | 1,581 ms | 750 ms |
| `8a788f8` | 375,000 / 0 / 0 | 9 / 481 / 1,969 ms | 2,033 ms | 750 ms |
| `53fe5e2` | 375,000 / 0 / 0 | 15 / 506 / 1,680 ms | 1,680 ms | 770 ms |

The earlier schedule had not been kept, so I rebuilt it from the gateways' logs and the machines' datagram counters of the run at `8a788f8`. Those give the order, the times and the targets of the partitions, the pause and the power losses.
The direction of the fourth partition and the times of the two periods of loss are inferred. The delay, reordering and duplication, and the loss at the backends, are my choice, so the last row is not an exact repeat.

| seconds | fault |
|---|---|
| 15 to 23 | Gateway 0 is cut off. |
| 27 to 33 | All that gateway 1 sends is lost. |
| 37 to 43 | All that is sent to gateway 2 is lost. |
| 47 to 53 | What gateway 3 sends to the backends is lost. |
| 57 to 65 | Gateway 1 is paused. |
| 69 to 79 | All gateways send with 5% loss, 20 to 30 ms of delay, 5% reordering and 2% duplication. |
| 83 to 89 | Gateway 3 loses power. |
| 97 to 107 | Gateways 0, 1 and 2 lose power. |
| 117 to 125 | No gateway reaches another. |
| 127 to 137 | The backends send with 5% loss and 20 ms of delay. |

Of the eight 100 ms intervals with the longest stalls, seven are in the loss at the gateways and one in the loss at the backends. The slowest connection, a device's, took 8.6 s to open, against 2.3 s at `8a788f8`, while the p99.9 stayed at 1.9 s. I did not find its cause.

## With the new failover

The same schedule and VM sizes, with real one-flow devices and a checker that also times responses.

| commit | verdict | flows established / refused | recovery p50 / p99 / max | connect max |
|---|---|---|---|---|
| `94f74c6` | **failed** P4 for 2 flows, both during the 5% loss at the gateways | 375,000 / 0 | 10 / 692 / 2,233 ms | 2,397 ms |
| `f126b17` | passed | 375,000 / 0 | 12 / 746 / 1,639 ms | 2,527 ms |
| `a6b1803` | **failed** P4 for 2 flows, by 56 and 79 ms, during that loss. One device VM lost half of its time to its host. | 375,000 / 0 | 26 / 1,196 / 1,948 ms | 2,046 ms |
| `a3c5e7c` | **failed** P4 for 1 flow, by 65 ms, during that loss | 375,000 / 0 | 9 / 942 / 2,065 ms | 1,671 ms |
| `9af06dc` | **failed** P4 for 1 flow, by 237 ms, during that loss | 375,000 / 0 | 11 / 967 / 1,919 ms | 1,911 ms |
| the same, with 20 skipped backoffs a second | passed. One device VM waited twice as long as it ran. | 375,000 / 0 | 17 / 1,004 / 1,883 ms | 1,967 ms |
| `1750912` | passed. The longest stall during that loss was 1,281 ms. | 375,000 / 0 | 9 / 959 / 1,874 ms | 2,697 ms |

One run of each cannot tell the changes between them from chance. The failures are a geometric tail: an attempt needs two or three datagrams from a gateway, so about 12% fail,
and a flow makes five attempts in 2 s. Of the 60,000 exchanges during the loss, one or two then lose all five.

The last two late flows were both a backend's, which has no search to restart its backoff. Letting every flow of a busy host resend each 250 ms had [overloaded full links](failover.md#wrong-guesses).
So a host lets only 20 resends a second skip the backoff. That covers random loss, and 3,000 backends add at most 2% to the full-size load. The longest stall during the loss fell from 2,240 and 1,759 ms to 1,284, in one run.
In the scaled-down model the same rate is a tenth of the gateways' capacity. While that model could not [shed SYNs](query-window.md), the rule tipped its lasting overload into a collapse that lost 0, 28 and 67 flows
in three variants. With the shedding (`64bd058`) it loses none. The committed rule also requires a short queue at the host, half of its tokens, and no `Queued`.
The run's longest stalls are now those of the ten seconds in which one two-core VM carries all traffic.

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
