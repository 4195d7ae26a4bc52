# A device behind a NAT sent no keepalives

**Found by** two independent model testers, with three triggers.

| trigger | effect | cause |
|---|---|---|
| the device's TUN agent restarts, with a round trip under 50 ms | 10 of 10 flows were reset at the next push | The first keepalive's reply came before the runtime had reported the local address. An unknown address counted as "no NAT", which stops the timer. |
| the first seed has no route, as an A record has on an IPv6-only host | pushes took 104 s | Only that seed was looked up, so the local address stayed unknown. |
| flows from version 0.1.0 | 10 of 10 were reset | A flow counted as a device's only if it had a nonce. |

**Fix.** An unknown local address leaves the question open, so keepalives continue and segments keep their NAT mark. The address comes from the first seed or gateway that has a route.
Every flow that a device opened counts, and only a proof needs the nonce. Reporting the address before the agent's threads start would have fixed only the race, and not a host that has no route yet.

**Cost.** None measured.

**Tests.** `restarted_device_keeps_its_nat_mapping_open` and `local_address_is_that_of_the_first_seed_with_a_route`.
