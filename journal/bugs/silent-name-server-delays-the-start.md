# Silent name servers delayed an agent's restart

**Found by** an independent model tester. With one gateway address, five names and three silent name servers, a restarted TUN agent lost 10 of 10 flows.

**Cause.** The start awaited every lookup, one after another. Later lookups, and a group's request for its credential, did the same.

**Fix.** Lookups run concurrently, and each result counts when it arrives. A start waits at most 0.5 s once it has any address, including a saved one. The request for a credential begins with the addresses that it has.

**Cost.** None measured.

**Test.** `silent_name_server_does_not_delay_the_start`.
