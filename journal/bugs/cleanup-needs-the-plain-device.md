# `gateway cleanup` did nothing if the plain device was gone

**Found by** an independent model tester. After `ip link delete pumice-plain`, the command exited with 0, and left 10 policy rules and 4 black holes for the service and egress addresses.

**Cause.** Deleting the routing was a method of the device, and was skipped without one.

**Fix.** The command deletes the device if it exists, and then the rules for its name and the routes that no other gateway's device has. The device's own routes end with it. No other option was tried, and the fix costs nothing.

**Test.** `cleanup_removes_the_routing_of_a_deleted_device`.
