# A backend lost the path to idle devices

**Found by** two independent model testers, with 40 gateways and devices behind a masquerade. After a restart of the backend's TUN agent, pushes took up to 116 s, and one flow was reset.
After a new gateway had taken over an `advertise` address, they took up to 92 s.

**Cause.** A NAT admits only the gateway of the device's keepalives. A restarted backend did not know which that was, and tried one gateway at each timeout.
In the second case it knew a gateway that had left, while the device saw no change and did not probe.

**Fix.**
- A restored flow's return path is *unknown*. At its second timeout, its fourth and so on, it resends through every gateway, and the answer shows the path.
- A device takes a step of over 256 in the reply's `lapse_counter`, which starts at a random value, for another process, and probes its flows.
- That misses one takeover in 256, and one before the device's first keepalive. So a holder also searches once a segment has waited for a third of `user_timeout` and the device's gateway seems to have failed.

**Rejected.** The first version searched with empty probes, whose answers the [slow-link rule](resends-collapse-a-slow-link.md) took for those to needless resends, so the data waited. Saving the gateway in the state file misses the upgrade itself, and costs a write at each change. Searching at the first timeout, or as soon as a gateway has died, would multiply a storm by 39.
A gateway's identity in the reply would take an idle IPv6 device above 10 MB a month.

**Cost.** A search is one segment and one recovery for each gateway. After a gateway's restart, its idle devices probe their flows once.

**Tests.** `restarted_backend_finds_the_only_gateway_that_passes_the_nat` and `push_arrives_after_another_gateway_has_taken_over_the_public_address`.
