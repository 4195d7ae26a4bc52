# An egress rule and the pool gave two flows one tuple

**Found by** an independent model tester. With one address in both `public.addresses` and an egress rule, a plain flow and a flow routed to the same server's agent shared
a public five-tuple: 5 to 8 of 20 flows, with 16 ports.

**Root cause.** The inside host arbitrates its egress ports and the outside agent arbitrates the pool's, so neither sees the other's flows. Validation compared a rule with
rules and services only.

**Fix.** A destination is either routed or plain, so the two kinds meet only when its route changes. A reload is refused if it adds or removes a route that a rule reaches, while that rule shares an address and ports with the pool.

**Failed attempt.** The first fix refused every file with such a rule and route. An independent model tester showed that this stops a gateway at its upgrade, on a file that 0.3.0 ran without any collision.

**What remains.** A gateway keeps no history. It accepts the change in two reloads while the earlier flows may still live. [A restart](restart-applies-a-refused-change.md) is checked against the running gateways.

Tests: the module `egress_rules`.
