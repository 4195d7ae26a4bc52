# A kept service address captured the egress flows to its other ports

**Found by** an independent model tester, on real processes. Gateways restarted without a service, and kept its address for its plain flows. Egress flows to another port of that IP address stalled.

**Cause.** The routes to the device followed the settings in force, but the routes that bypass it followed the file.

**Fix.** Both follow the settings in force.

**Test.** `kept_service_keeps_the_egress_flows_to_other_ports_of_its_address`.
