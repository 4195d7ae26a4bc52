# New connections delay the recoveries of a burst

**Open. Found by** an independent model tester, on real processes and in the recorded runs: a 300,000-flow storm took up to 3.6 s on a few gateway cores, and in a lasting overload recoveries took up to 11 s.

In the model, 40 gateways are offered twice their capacity in new connections, and a dead gateway's flows all send within 200 ms. No flow breaks, but the longest stall is 8.8 s. The same flows spread over 10 s keep the 2 s.

**Cause.** Not traced. The tester suspects the probes that waiting devices send after 1.4 s, and `Queued` notices to endpoints behind routers, which cannot move anyway. No fix has been tried.

Test: `known_issue_new_connections_delay_the_recoveries_of_a_burst_at_overloaded_gateways`.
