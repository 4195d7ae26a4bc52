# An outage of all backends hid a later partition

**Found by** an independent model tester, as a regression of [the fix for an earlier death](gateways-without-endpoints-withdraw-for-good.md).

**How it showed.** The only backend was unreachable for 8 s, and returned behind a partition with one of three gateways. The other two stayed ready, and 19 and 23 of 30 plain flows stalled in two runs.
Without the outage, or in the build before that fix, both withdrew and all 30 flows worked.

**Cause.** An endpoint that all gateways had lost counted as dead, and so as no sign of a partition. That holds for every endpoint after an outage of the inside network.

**Fix.** It counts as dead only if the gateway has had another endpoint in lease since.

**Cost.** Gateways whose last backend dies before a peer does withdraw again, as the last resort, until an endpoint registers. They have the same inputs as in this partition.

Test: `gateways_withdraw_if_an_outage_of_all_backends_ends_in_a_partition`.
