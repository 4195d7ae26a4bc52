# Dead gateways on its own link throttled an endpoint

**Found by** an independent model tester, by reading, and then reproduced. `serve` had 60 seeds on its link that answered no ARP request. A download over 100 Mbit/s and 50 ms ran at 0 to 11 Mbit/s for all 30 s, against 92 without them.
With 13 or 25 such seeds only the first 4 s were slow, and with 40 the first 7 s. The TUN agent was not affected.

**Cause.** The library takes its socket's send queue for the queue of the uplink, and above 32 KiB holds each flow to two segments in flight. A probe or heartbeat that awaits neighbour resolution stays in that figure for 3 s, at 832 bytes.

**Fix.** The limit is 8 KiB higher for each seed or known gateway that does not answer. The download then ran at 77 to 95 Mbit/s after its first second.

**Not used.** A queue that stays constant while datagrams leave looks like such a remainder, but an ACK-clocked flow on a slow uplink gives the same readings.

**Cost.** A slow uplink may queue that much more while gateways are silent, even if they are behind a router.

Test: `datagrams_for_dead_gateways_on_the_link_throttle_no_flow`.
