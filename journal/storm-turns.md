# What a saturated worker does in a turn

## Problem

On a Zen 5 VM, `storm` was within a tenth of its targets, and `storm-one-survivor` took 467 to 571 ms against 400. The workers' profile is flat: 67% is the kernel, and no function has over 3.2%.
So the gains had to come from work that is not needed, and not from cheaper work.

The runs here opened their flows in 7 to 10 s instead of 16, with one binary whose constants were overridden. **Zen 3** is a quiet 32-core EPYC VM with Linux 6.18, and **Zen 5** one with Linux 7.3.
Times are milliseconds. Every run passed unless it is marked.

## No unprompted `Queued` from a lone survivor

A flow that has waited 200 ms draws `Queued`. To a one-flow device that is a plain send, a third of the recovery's cost, so a worker that is late makes itself later.
The notice prevents a move to a third gateway, which would recover the flow again. With two gateways there is none, and the resend goes to the dead one.

| `storm-one-survivor` | stall max | gateway µs a flow | bystander p99.9 in the storm |
|---|---|---|---|
| Zen 3, notices after 200 ms | 615, 630, 725 | 14.5, 15.1, 16.3 | 51, 56, 57 |
| after 900 ms | 531, 428, 550 | 11.8, 10.9, 13.0 | 55, 55, 52 |
| after 900 ms, and 512 starts a turn instead of 256 | 559, 503, 564 | 13.0, 12.2, 11.9 | 65, 65, 68 |
| Zen 5, after 200 ms; after 900 ms | 571; 316 | 12.7; 8.6 | 63; 33 |

`9a6e274` sends such a device a notice only for a duplicate, which needs no second timer. One run of it took 384 ms on Zen 5.

The same holds behind routers, where a flow cannot move. It was not applied there: `storm-ecmp` sent 59,000 notices, some of them bundled, so it could save at most 22 ms of each worker, and it misses by 180.

## Short turns in a short storm

`0ac6a95` let a turn start 1,024 inward misses, because in `surge` notices had crowded them out. A hit then waits for longer turns. `417e1d0` keeps that only while packets have waited long enough for a notice.

| `storm` on Zen 5, one run each | stall p99.9 / max | gateway µs a flow | bystander p99.9: before; in the storm |
|---|---|---|---|
| 256 starts, before `0ac6a95` | 279 / 307 | 10.6 | 29; 48 |
| 1,024 starts, under `perf` | 262 / 284 | 11.0 | 27; 67 |
| `417e1d0` | 245 / 265 | 10.0 | 27; 38 |

Only the last column differs by more than one binary's runs do.

## Tried without gain

| `storm` on Zen 3 | stall p99.9 | gateway µs a flow |
|---|---|---|
| unchanged | 469, 383, 479 | 15.6, 13.7, 14.4 |
| single datagrams sorted by receiver, and sent without the lane's hop limit | 375, 408, 532 | 13.3, 14.2, 13.8 |
| 128 starts a turn | 397, 383, 485 | 14.3, 13.4, 15.3 |

In `storm-two-cores --xdp` the two cores were 3 to 11% idle, so the window of parked misses looked too small. A cell is the longest recovery, and the trunk datagrams that the gateway's port dropped.

| window; in a burst; poll interval | Zen 3 | Zen 5 |
|---|---|---|
| 2,560; 256; 3 ms, as it is | 1,420 (553), 1,393 (187), 1,256 (789) | 997 (0), 1,071 (0), 1,000 (0) |
| 3,328, with refills of 512 | 1,320 (943), **2,970** (816), 1,112 (884) | |
| 2,560; 256; 1 ms | **3,009** (1,730), 1,599 (1,229), 1,345 (992) | |
| 3,072; 256; 1.5 ms, with refills of 512 | | **3,024** (49) |
| 3,072; 1,024; 1.5 ms | 1,273 (597), 1,237 (1,160), 1,047 (1,278) | 990 (75) |
| 3,072; 1,024; 3 ms | | 1,017 (205), 1,708 (715) |
| 3,072; 2,560; 3 ms | | **3,056** (746) |

The rows with a shorter poll interval also ignored `max_batch_delay` while misses were queued. A larger window in the burst gains up to 15%, but the port drops more, and one such run was 70% slower. None was kept.

**The bold runs failed P4,** for 14 to 148 flows. By the code, a device with two gateways probed them once after 1 s, and then waited 2 s if that round was lost. A short list is now probed twice.
The last Zen 5 runs of the first and the sixth row had that fix. A trace on a busy machine was meant to confirm the cause, but its generator ran 11 s late, so it showed nothing.

## Profiles

Samples of all cores on Zen 5, during the storm.

| scenario | what is saturated | where its time goes |
|---|---|---|
| `storm` | 12 workers, for 300 ms. 27 to 29 of the 32 vCPUs are busy. | 67% kernel, for one plain send and two receives a flow, and loopback's delivery. The session cache has 5%, the seal 2%, and the rest is flat. |
| `storm-ecmp` | All 12 workers for 250 ms, and the slowest for 250 more | 69% kernel. The two directions miss apart, so 300,000 flows took 389,000 recoveries: 146,000, 126,000 and 128,000 misses at the three gateways. |
| `storm-two-cores` | Both cores, for 1.2 s | Receiving the burst takes the first 300 ms, which recover 14,000 flows. Then a flow takes 6 µs: 3.9 in the receive threads, 1.6 in the workers, and 0.5 idle. |
| `storm-per-core` | Nothing: a gateway's core is about 55% busy | The stall is the resend timeout of 72 ms, a round trip, and 7 ms of recovery. |

Of the receive threads' 3.9 µs, 1.1 is the forwarding step, 0.7 is opening the backup, and 1.2 is the veth's ring, freeing frames and copying them.
