# BIRD missed the rank changes of many prefixes

**Found by** an independent model tester, with BIRD 2.0.12. After a drain or a demotion, the router kept 24 to 174 prefixes on the gateway for 28 to 58 s. With 1,000 prefixes that happened twice in about 65 changes. With 200, it took a pause of BIRD of 0.1 s.

**Root cause.** A change of the rank is four netlink notifications for each prefix, in one burst. BIRD's socket had the default buffer of 208 KiB, and BIRD repairs an overflow only at its next scan, every 60 s.

**Fix.** `gateway.conf` sets `netlink rx buffer` to 64 MiB, which takes memory only while notifications wait. The tester's script then passed 24 changes of 1,000 prefixes, and 4 drains of 200 with a pause. The files now need BIRD 2.0.9.

**Elsewhere.** The router's BIRD learns no route from the kernel, but its own changes could displace a link's notification, so it has the same buffer. FRR's example names zebra's option, which was not tested. Pumice's own monitors take an overflow for a change, and read the state again.

**Not chosen,** and not measured. A short `scan time` only bounds the delay, and dumps every route each time. Pacing the changes delays every failover, and does not survive a pause.

Test: `paused_bird_misses_no_route_of_a_rank_change_with_1000_prefixes`.
