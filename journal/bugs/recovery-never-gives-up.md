# Recoveries that starved others or never ended

**Starvation** (simulator seeds 3393 and 9882; P1). With a recovery table of one entry for each worker, a flow whose holder
was dead took that entry for its 50 ms hold. It resent at the same fixed interval as a healthy flow, so the healthy one found
the table full at every resend until its `user_timeout`. Now a recovery that can only wait for the directory ends at once
while the table is nearly full.

**No end** (seeds 13276, 14555 and 17991; P1). Under ECMP, with a cache of a few entries, a gateway that was cut off from a
backend never relayed. Its recovery waited for the lease, lost its cache entry to another flow, asked the sender again, and
so restarted its wait, all the while collecting packets. The wait now counts from the first time that the recovery was blocked.

**A slow relay** (seed 381802). Every relayed packet first waited those 50 ms, in a bounded queue, so a bulk transfer crawled. A
packet that a ready peer can take is now relayed at once.

Only partitions that last through the sweep showed the last two. A fault that always heals hides a search that never converges.
