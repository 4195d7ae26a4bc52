# What the fixes of lost and misdelivered data cost in a storm

The fixes after 0.4.0 touch the handshake, the resend timer, placement and heartbeats. `dc72c677` and `0f2d4a10` ran alternately, three times each, as release builds on 32 cores that ran nothing else. No run violated a promise or refused a connection.

| | 0.4.0 | with the fixes |
|---|---|---|
| `storm`: stall p99.9, ms | 393, 401, 406 | 385, 379, 393 |
| longest recovery, ms | 262, 310, 302 | 282, 268, 289 |
| gateways' CPU-seconds | 150, 167, 156 | 158, 160, 164 |
| the generator's lateness, ms | 84, 50, 73 | 80, 50, 71 |
| `storm-plain --xdp`: stall p99.9, ms | 905, 1,303, 1,106 | 1,311, 791, 770 |
| longest recovery, ms | 701, 1,113, 1,009 | 951, 565, 513 |
| gateways' CPU-seconds | 180, 183, 188 | 183, 181, 182 |
| the generator's lateness, ms | 35, 94, 62 | 217, 240, 243 |
| seconds that the machine's CPUs waited for its host, over both scenarios | 8, 32, 7 | 45, 1, 2 |

The stalls and CPU times overlap, so neither a cost nor a gain is shown. The worst plain stall of each build is in its run with the most waiting.

**One difference is not noise:** the generator of `storm-plain` is about 240 ms late in every run with the fixes, against under 100 ms. [A later entry](plain-storm-test-bed.md#the-late-generator-was-no-regression-in-the-agent) traces it to the lab. A late generator spreads the burst, so those stalls may look better than they are.

**Not timed:** forwarding alone, the TUN agent's further lookup for each handshake and its nftables rules, UDP, and the later changes of heartbeat pacing.
