# Two gateways of one host took each other's routes

**Found by** an independent model tester, in the fix for [lost routes](plain-device-loses-its-routes.md). With two gateways on one host, each with its own `plain.device`, a service address
changed its device 34 and 39 times in 5 s, each time with a warning. Before that fix it stayed at the later gateway.

**Root cause.** Each gateway took the other's route for the loss of its own, and replaced it.

**Fix.** A route to another gateway's device counts as present while that device has carrier. The device is recognized by its link type and queue length. When its gateway ends, the other one takes the route.

**Cost.** A dump of the links with each check of the routes.

Test: `gateway_takes_a_route_from_another_gateway_of_its_host_only_after_that_one_has_ended`.
