# A device's second idle flow lost its NAT mapping

**Found by** two independent model testers. With no fault, behind a symmetric NAT, pushes waited for up to 15 s.

**Cause.** A keepalive moves only the flows that have been idle for 21 s to its gateway, and the next one came 28 s later. A younger flow on another gateway was silent for up to 49 s, and its mapping lasts 30 s.

**Fix.** The timer also runs when the first such flow has been idle for one interval. Moving every flow at each keepalive would make busy flows migrate.

**Cost.** A device with an idle flow, and an intermittent one on another gateway, may send a keepalive up to 21 s early. One whose flows are all idle sends no more than before.

**Test.** `younger_idle_flow_keeps_its_nat_mapping`: 14.1 s before the fix. Its first version passed without the fix, because it opened the younger flows later, and a handshake from another port makes all flows probe.
