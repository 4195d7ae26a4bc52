# A cut-off gateway answered `/ready` with 200, and a connected one could miss `READY=1`

**Found by** an independent model tester, and by a test that failed one full CI run and 2 of 40 parallel runs.

**How it showed.** Each gateway of a rolling restart returned behind a firewall that dropped its UDP ports. It answered 200 from 2 to 3 s after its start, so the restart replaced all three, and 20 of 20 flows stalled.
In the test, two gateways heard each other while a third was down and no endpoint had registered. `READY=1` was sent only if a poll fell in the same second.

**Cause.** A gateway's wait for its peers ends after 2 s, and it calls itself isolated a second later. Both reports took the state in that second for readiness: `/ready` although nothing was heard, and the service manager's notice as its only chance.

**Fix.** Both now follow what is heard. `/ready` fails while configured peers exist, none is heard and no endpoint has registered. `READY=1` is sent once a peer is heard, also if no endpoint is known anywhere.

**Not chosen.** Removing the second from the controller would also change what a new cluster's first gateway tells endpoints. A latch until the first readiness would be state for something that the directory already shows.

**Cost.** A script that starts the first gateway alone and waits for `/ready` before it starts the others no longer succeeds by catching that second.

**Test.** `gateway_reports_readiness_only_when_the_link_is_up` polls `/ready` until the gateway is isolated, and only then restores the link, so neither half depends on that second.

**Seven testers' scripts relied on that second.** Their set-up starts one gateway of several and waits for its `/ready`, so it now fails. A lone first gateway cannot be told from a cut-off one on a new host image, which is this bug's trigger.
With a set-up that also accepts "hears no peer" for the start, and no other change, all seven pass.
