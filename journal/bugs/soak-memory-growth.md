# The soak's endpoint processes grew

**Found by** the first [soak](../real-machines.md#the-soak), in which the clients grew by 4.8 MiB, in steps. A second run grew faster: the devices' process by 2.7 MiB a minute,
from 38 to 74 MiB in 14 minutes. These were two effects. The first is the lab's schedule and table growth, the second the lab's allocator setting, and neither is a leak.

## The steady growth: glibc's thread cache

| step | result |
|---|---|
| `heaptrack` on the running devices' process | 1.9 MB more in 158 s, all of it replaced buffers. So no allocation leaked. |
| my guess: fragmentation by the batches of records | Wrong. `malloc_stats` counted 97% of the arenas as in use. |
| a walk over the heap's chunks | 327,962 chunks of 80 bytes and 52,198 of 272, with the key of a thread cache in the ones that I printed |

The lab started its endpoints with `glibc.malloc.tcache_count=65535`, to speed up storms. `free` adds a chunk to that cache, but `realloc` does not take from it. So each size that a growing `Vec` reaches
collects 65,535 free chunks in each thread: 327,962 is five threads' worth.

**Fix.** Only a scenario with a burst gets the large cache. In the next run the devices' process stayed within 0.2 MiB for the last 20 minutes, and the clients' too.

## The steps: the schedule and huge pages

The first soak's clients had no such slope. `heaptrack` shows 4.2 MB allocated in the clients' process, and still held, between its first and its twelfth minute. Half is the next window of open times, which the
schedule computes every 65,536 flows: at 100 flows a second, after 11 and 22 minutes. Most of the rest is tables at their high-water mark after an isolation. With huge pages the resident size moves in steps of 2 MiB,
and the first soak's largest step came between minutes 20 and 25. I did not rerun that build, so this is an inference.

## A soak that failed

The run with the fix broke P1 for 9,415 flows, beside builds that raised the load average of its 16 cores to 90. Exchanges slowed from second 200 to 460, the devices' backlog grew by 60 MiB, and flows reached
the scenario's `user_timeout` of 30 s. The steering had just been rewritten, so I compared builds on one core that they shared with busy loops for 15 s. The load needs half of that core.

| busy loops | late recoveries, before and after the rewrite | longest recovery | P1 | normal rate again, after the loops end |
|---|---|---|---|---|
| 40 | 537; 0 | 5.2 s; 5.3 s | held | within 3 s |
| 80 | 3,554; 3,494 | 11.6 s; 11.8 s | held | within 3 s |

So neither build sustains the overload, and I take the failure for starvation: no path served those flows within `user_timeout`. The next soak, at `8a788f8`, had four cores of its own and [passed](../earlier-measurements.md#soak).
