# A changed route gave two flows one public tuple

**Found by** an independent model tester. After a reload of a route's `via`, 3 or 4 of 8 new flows shared a five-tuple with live flows to the former server, in a pool of 16 ports.

**Root cause.** Only the acceptor knows which tuples are in use, and the reload gave one inner address two acceptors.

**Fix.** A reload is refused if any address changes its `via`, also through a longer prefix, unless the new pool shares no address or no port with the old one.
A gateway cannot tell whether idle flows exist, and cannot ask the former server after a restart.

**Cost.** Replacing a server takes other public ports, or two reloads. [A restart](restart-applies-a-refused-change.md) is checked against the running gateways.

Test: `routed_address_gets_another_acceptor_only_with_other_public_tuples`.
