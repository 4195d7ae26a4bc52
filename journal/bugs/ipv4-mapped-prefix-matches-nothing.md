# An IPv4-mapped prefix matched nothing

**Found by** an independent model tester. `allowed_sources = ["::ffff:10.1.0.0/120"]` loaded and refused that prefix's clients, and `explain --underlay ::ffff:10.1.0.200` said that an admitted device is refused.

**Cause.** Dual-stack servers log IPv4 clients in that form, but a gateway converts each source to IPv4 before it compares it.

**Fix.** The prefixes that select addresses are converted too: `allowed_sources`, `egress[].destinations`, `--route`, `--hosts`, the filters of `flows`, and the address of `explain --underlay`.

**Not taken.** A conversion in the parser would make a file with both forms of one route invalid.

Test: `ipv4_mapped_addresses_match_ipv4_clients`.
