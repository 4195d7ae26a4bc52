# A gateway that started slowly was ready with an empty directory

**Found by** an independent model tester, who traced the `unauthenticated` drops that [followed the addition of gateways](../suspicions.md). Only the new gateways counted them, 923 to 1,832 each, and adding backends or draining a gateway caused none.
On a loaded machine their XDP attach took over 3 s, and they logged their readiness before the first endpoint's registration. With another step of the start delayed by 3 s, 0 of 8 backends had registered at the first readiness, as with the previous release. Without the delay all 8 had.

**Cause.** The 2 s for fetching a peer's directory ran from the controller's creation, which precedes the attach. [An earlier fix](slow-start-skips-readiness.md) had moved only two other periods.

**Fix.** They run from the end of the set-up.

A gateway counts a packet of an endpoint that it does not know yet as `unauthenticated` even if it relays it. In one run the two counts were equal. The lab's routers do not wait for readiness, so the fix leaves those drops: two runs on a loaded machine counted 488 to 2,681 for each added gateway.

**Cost.** After a slow start, the first gateway of a cluster waits 2 s for its peers, as after a fast one.

**Test.** `gateway_waits_for_a_directory_after_a_slow_start` covers the controller. Only the reproduction script has run the runtime's call.
