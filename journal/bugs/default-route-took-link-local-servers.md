# A default route cut a host off from link-local servers

**Found by** an independent model tester. With `--route 0.0.0.0/0`, 0 of 10 connections reached a mock at 169.254.77.7 that the host had reached through its default route. Clouds serve instance credentials that way.

**Cause.** The rules took every TCP `connect` that a default route would, and gateways refuse link-local destinations.

**Fix.** One more rule for each IP version skips the default route's rules for `169.254.0.0/16` and `fe80::/10`. It has the form of the existing skip rules, so 0.3.1 deletes it after a rollback.

| rejected | reason |
|---|---|
| A `throw` route in the device's table | It has no device, so it would outlive the device and need its own cleanup. |
| An option that excludes prefixes | A route of the host's own for a prefix already excludes it. |

**Test.** `default_route_leaves_out_link_local_servers`.
