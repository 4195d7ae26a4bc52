# A first gateway that started slowly was never ready

**Found by** an intermittent failure of two tests in `plain::restarts`. On a loaded machine the XDP attach took 3.2 s. The gateway logged 2 ms later that it heard no endpoint and no peer, and the tests waited 90 s for it.
A service manager waits for the same first readiness, and would have restarted it.

**Root cause.** The [3 s in which a lone gateway may be the first of its cluster](isolated-gateway-becomes-ready.md) ran from the controller's creation, which precedes the attach.

**Fix.** They run from the controller's first pass, and so does the first lease, in which it refuses nothing.

A gateway with a wrong key file is still restarted by systemd every 90 s. That is documented, and makes it read a corrected file.

Test: `first_gateway_becomes_ready_after_a_slow_start`.
