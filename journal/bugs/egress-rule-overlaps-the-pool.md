# An egress rule and the pool gave two flows one tuple

**Found by** an independent model tester. With one address in both `public.addresses` and an egress rule, a plain flow and a flow routed to the same server's agent shared
a public five-tuple: 5 to 8 of 20 flows, with 16 ports.

**Root cause.** The inside host arbitrates its egress ports and the outside agent arbitrates the pool's, so neither sees the other's flows. Validation compared a rule with
rules and services only.

**Fix.** A file is refused if a rule shares an address and ports with the pool and reaches a routed prefix. A reload also compares the new rules with the previous pool and routes, whose flows live on.
Refusing every overlap would have stopped the gateways of sites with one public address and no routes, which have no such collision.

**Cost.** A file with this overlap no longer loads. A gateway keeps no history, so it accepts a rule that is added in a later reload than the route's removal, while that route's flows may live.

Tests: the module `egress_rules`.
