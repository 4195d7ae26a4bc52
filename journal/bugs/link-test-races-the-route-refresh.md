# A test of refused frames raced the refresh of the routes

**Found by** an independent model tester. `frame_that_the_device_refuses_is_never_sent_later` failed in 7 of 160 runs on a loaded machine: too few of its last 300 packets left as raw frames. Each of them arrived.

**Root cause**, by reading. The test took the link down and up, and waited until the program forwarded. The next hops from before the outage satisfied that wait, and a refresh that had read the link as down then removed them for one interval,
in which workers rightly use their sockets. Since [lost carrier removes a next hop](xdp-routes-differ-from-the-kernel.md), both of the test's outages could do that.

**Fix.** The test brings the link up only after the next hops have been removed. Its packets, limits and assertions are unchanged. It then passed 200 of 200 runs.
