# The documented firewall holds spread fragments

**Found by** an independent model tester. Behind a router that sends a packet's fragments to different gateways, 0 of 20 fragmented datagrams passed gateways with the manual's stateful firewall, and no drop was counted.

**Cause.** Connection tracking reassembles at priority -400, before the manual's `notrack` chain at `raw` (-300). Each kernel kept its fragments, so no worker could gather them.

**Fix.** The chain has priority -450, and 20 of 20 pass. The Kubernetes gateway installed the same chain, and has the same change; no test sends it spread fragments. It costs nothing, but operators must edit their own rulesets.

**Test.** `documented_firewall_passes_fragments_that_routers_spread` loads the rules from `docs/ecmp.md`.
