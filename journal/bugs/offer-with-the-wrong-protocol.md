# A TCP offer took the datagrams of a UDP service

**Found by** a tester. With `agent --service syslog=514` or `serve --service dns:udp/53` for a UDP service without affinity, the backend counted as active and dropped its share: 53 and 40 of 100 clients. Nothing reported it.

**Root cause.** An offer had no protocol, so gateways balanced over every offer of a service's id. `serve` also ignored the `udp/` of a name.

**Fix.** Gateways use only the offers that have the service's protocol, which heartbeats [now report](dry-run-undercounts-beside-udp.md). Any other counts as an unknown service in `status`, in the gateway's log and, if the credential has that exact name, in the backend's. This also covers a backend of 0.3.1, whose offers are all of TCP. `serve` takes its protocol from the name of a port, and refuses a `--protocol` that differs.

After a service changes its protocol, a gateway judges each offer again at the backend's next heartbeat.

Tests: `offer_protocols`.
