# A service that the hosts could not route withdrew every gateway

**Found by** an independent model tester, on real processes with BIRD. The gateways' hosts had `disable_ipv6=1`, and a reload added an IPv6 service. It succeeded, every gateway answered `/ready` with 503, and 20 of 20 IPv4 flows of an anycast device stalled. The previous release kept them.

**Cause.** Routes are installed after the settings are applied, and a failure only makes the gateway unready. That 503 did not ask for the last resort, although all hosts usually have the same settings.

**Fix.** A reload is refused if the plain device has no IPv6. Every 503 for a host failure (a route, forwarding, the anycast address) has `pumice-last-resort`. The other causes without it are a drain, the catch-up of a start, and keys that differ from those of a running peer.

**Rejected.** Installing the routes before the reload is checked would capture traffic for a reload that is then refused.

**Tests.** `reload_adds_no_ipv6_service_to_a_device_without_ipv6` and `gateway_with_a_host_failure_remains_the_last_resort`.
