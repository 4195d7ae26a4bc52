# An XDP gateway kept every idle neighbour in the kernel's table

**Found by** an independent model tester, in the fix for [stale neighbours](xdp-routes-differ-from-the-kernel.md). 140 hosts on the gateway's link each talked to it once. With shortened ARP timers,
all 140 entries remained after 50 s. Without XDP, and before that fix, they were gone after 20 s. A full table, 1,024 entries by default, would refuse every new neighbour; the test did not fill one.

**Root cause.** Each refresh marked every stale neighbour as used, so none that answered ever expired.

**Fix.** With more than 128 neighbours, only routers are marked. A stale host is left out of the program's table, so its next packet takes a worker and the kernel, which verifies it.
A smaller table is treated as before, since the kernel collects nothing from it anyway.

**Cost.** On a link with more than 128 neighbours, workers forward to a host from a refresh that finds it stale until the next. This was not benchmarked.

Test: `idle_hosts_of_a_large_neighbour_table_are_not_verified`.
