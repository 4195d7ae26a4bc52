# Refreshing a short request's tracking entry shortened that of the client's NAT

**Found by** an independent model tester, who checked [the fix that caused it](deferred-accept-shortens-a-tracking-entry.md). 0.3.0 does not have the bug.

**How it showed.** Plain clients behind a Linux NAT sent 1 to 3 bytes to an ordinary server on a TUN backend. After 250 idle seconds their entries had 290 s left instead of 5 days.
After an outage of 305 s at that NAT, all 3 pushes were lost. A flow with 4 bytes was not affected.

**Cause.** Every accepted flow that had received 1 to 3 bytes got an old ACK once a minute, whether or not its accept had been deferred. The socket's identical answers reached the client's NAT, which took them for retransmissions.

**Fix.** Only a flow for which the agent has ended a deferral is refreshed. Its slot records that, and a flow that is restored during its handshake counts as one.

**Cost.** One trailing byte in the slot. A deferred flow of 1 to 3 bytes still depends on the refresh at a plain client's NAT, as it does at its own host.

**Tests.** `short_request_to_an_ordinary_server_draws_no_idle_acks` and `short_deferred_request_keeps_its_nat_entry_after_a_restart`.
