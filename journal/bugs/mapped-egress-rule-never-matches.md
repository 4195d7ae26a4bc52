# An egress rule with IPv4-mapped prefixes never matched

**Found by** an independent model tester. A rule with `inner = "::ffff:10.0.0.7"` and `exclusive = true` was applied without a warning, and the partner saw the next rule's address.

**Cause.** [The earlier fix](ipv4-mapped-prefix-matches-nothing.md) converted only some keys. `egress[].inner`, `egress[].public` and `routes[].prefix` stayed IPv6.

**Fix.** They are converted too. Every other address or prefix of a gateway's file already converted or refused that form. A rule's `public` was also the only address without the check for unicast, and that check missed `255.255.255.255`.

**Not taken.** Refusing the form would stop an upgraded gateway whose file has it.

**Cost.** Such a rule or route takes effect at the upgrade, and a file with both forms of one route is refused as a duplicate.

Tests: `every_mapped_prefix_stands_for_its_ipv4_form`, `public_address_of_a_rule_must_be_unicast`.
