# Pushes waited for a keepalive after an outage had changed the port

**Found by** an independent model tester, as a regression of the [fix for broken NAT entries](retries-keep-a-broken-nat-entry.md).

**How it showed.** After an outage of 25 or 55 s, a device's active flow continued at once, but pushes on its 9 idle flows took 14 to 15 s. The previous release delivered them at once.

**Cause.** The device had taken another port during the outage. Idle flows migrate only after a keepalive's reply, and the keepalives had backed off.

**Fix.** After a move, the first frame from a gateway makes a backed-off keepalive due. That happens once for each move, so lost replies add no load.

**What remains.** A device whose flows are all idle hears nothing before its next keepalive. After an outage of 70 s behind a NAT with a timeout of 120 s, a push took 15 s, where the previous release needed none.
That is within the bound for a forgotten mapping, and is the cost of leaving a port that may be broken.

**Test.** `idle_flows_migrate_once_a_device_that_moved_in_an_outage_hears_a_gateway`.
