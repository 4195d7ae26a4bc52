# Holding a missed packet, or dropping it

## Problem

While a gateway fetches a backup, it can keep the packet that missed or drop it. Dropping is tempting: TCP retransmits anyway, and the gateway needs no packet memory, no quota for
it and no release step. Holding also puts the forwarding of 75,000 packets into the busiest 200 ms, where dropping would postpone it.

Both were built. `drop_on_miss` starts the same recovery and caches the answer, but keeps no packet. It was added in 16258ac and removed in a06eab7.

## Measurements

`scenarios/storm-quarter.toml`, by the [method of the other comparisons](carrying-the-backup.md#method). Times are in milliseconds.

| | recovery p50 | recovery max | stall p50 | stall p99.9 | stall max |
|---|---|---|---|---|---|
| hold | 58, 64, 74 | 100, 121, 141 | 158, 159, 170 | 239, 219, 251 | 266, 265, 287 |
| drop | 249, 229, 253 | 295, 305, 351 | 342, 324, 348 | 387, 395, 438 | 396, 399, 454 |

| | bystander p99.9 | gateway CPU-s | gateway MiB |
|---|---|---|---|
| hold | 83, 101, 111 | 32.5, 27.4, 29.1 | 76, 75, 75 |
| drop | 84, 69, 96 | 29.8, 26.4, 33.8 | 74, 74, 75 |

- **Dropping doubles the stall.** It adds about 180 ms to the median. The packet that misses is already the agent's first resend, so the next copy comes with TCP's own timeout or the second resend,
  which waits at least 200 ms. No run meets the targets of 250 ms for the longest recovery and 300 ms for the stall's p99.9.
- **It saves almost no memory:** at most 2 MiB in the peak. A packet is held for tens of milliseconds, so few are held at once.
- **It saves no CPU** beyond the noise. The retransmission costs another trip through the kernel, which is dearer than a copy.
- **Bystanders may gain a little.** Their p99.9 is 15 and 32 ms lower in two rounds, and equal in one.

A shorter resend interval would narrow the gap, but copies sent into a slow recovery are what [collapsed the storm](bugs/storm-collapse.md). Dropping would also slow the common case with no failure:
the first request of a flow whose entry was evicted would wait for a timeout instead of one inside round trip. And with ECMP, a gateway that cannot reach the holder relays the held packets; it would have none.

## Choice

Hold. No user needs the switch, because dropping remains as the behaviour at the limit: when the memory for held packets is full, the packet is dropped as `hold_full` and the recovery continues.
