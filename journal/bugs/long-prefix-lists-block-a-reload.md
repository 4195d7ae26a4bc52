# A reload of long prefix lists blocked the controller

**Found by** an independent model tester. A reload of an unchanged file with 60,000 `destinations`, or as many routes beside a rule that overlaps the pool, stalled flows.

**Cause.** The checks of a reload compared every old prefix with every new one, on the thread that renews leases.

**Fix.** Aggregated prefixes are sorted and disjoint, so each comparison is a binary search.

Test: `reload_finds_the_one_change_among_300_000_prefixes`. It asserts no time, but would take about 10<sup>11</sup> steps without the fix.
