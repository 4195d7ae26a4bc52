# A default route took another tunnel's prefixes

**Found by** an independent model tester. Beside Tailscale's layout, `5270: lookup 52` with 100.64.0.0/10 in that table, a connection to 100.64.0.2 was refused.

**Root cause.** The default route's rules moved ahead of the other tunnel's, but looked for more specific routes only in the main table.

**Fix.** They first look in the table of each rule that they overtake, without its default route. A rule that selects only a destination is repeated with it.

**Test.** `default_route_leaves_another_tunnel_its_prefixes`.
