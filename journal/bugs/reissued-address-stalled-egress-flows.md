# Flows to plain servers hung after a restart with another inner address

**Found by** an independent model tester. The agent restarted with the same identifier and a new address. Its 5 flows to a plain server were reset only after 120 s.

**Root cause.** Their public ports belong to the former address, so gateways drop their segments, and answer nothing.

**Fix.** The first check of such a restored flow resets its socket. Flows with a session do not depend on the address, and continue.

**Cost.** The server gets no reset until it sends, because the host may no longer use that port.

**Test.** `restart_with_another_inner_address_resets_the_outbound_flows`.
