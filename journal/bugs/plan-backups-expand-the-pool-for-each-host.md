# Each plan backup expanded the whole pool

**Found by** an independent model tester. After a restart of all gateways with an added service and a /16 pool, each host with flows took 2 to 3 ms of the controller, which would be seconds with 3,000 hosts.

**Cause.** Equal plans were compared only once, but their key was the encoding of the decoded plan. So each backup expanded and aggregated 65,536 addresses.

**Fix.** The key has the undecoded bytes of the pool and the routes, which are decoded only after a miss. Each distinct egress rule still costs one comparison.

**Test.** `equal_plan_backups_do_not_expand_the_pool_for_each_host` counts allocated bytes: 10,267 a host, against 4,467,316 with one decoding for each.
