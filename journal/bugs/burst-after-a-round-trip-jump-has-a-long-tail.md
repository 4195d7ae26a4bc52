# A burst after a jump of the round trip has a long tail

**Found by** an independent model tester. With 40 gateways and 9,000 flows of one TUN agent, the round trip rose from 0 to 40 ms. In a burst of one message on each flow, 31 flows then waited for over 10 s, with no gateway fault.

**How it showed.** In eight more runs on a loaded machine, the slowest message took 1.5, 9.9, 2.5, 6.3, 5.9, 5.7, 5.3 and 6.4 s. The harness's delay link dropped 1,899 to 8,454 datagrams in the six runs over 5 s, and none in the other two.
One burst of 6.0 s preceded its run's drops, and is not explained. No flow broke.

**Cause,** traced in the simulator. The timeouts are still those of the short round trip, so flows move after about 20 to 35 ms, before their first copies have left the link's queue. A first move needs no token of the `ResendBudget`, so the copies overflow that queue.
A flow that loses both then waits for a token, or for twice its silence. In the trace, one push was sent at 0, 0.04, 0.8, 2.1 and 2.4 s, and the link dropped the first four. A resend that is lost later waits longer still.
The real runs were not traced, and the simulator's longest tail in 32 random links was 6.9 s.

**Failed attempts.** The slowest of four bursts, in seconds, on five of those links:

| rule | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| none | 2.3 | 3.4 | 4.7 | 5.7 | 6.9 |
| A flow without a token waits half its silence. | 1.8 | 3.5 | 5.2 | 5.7 | 9.4 |
| A first move needs a token while any gateway is heard. | 2.1 | 3.3 | 4.9 | 6.1 | 14.8 |

**Test.** `known_issue_burst_after_a_round_trip_jump_does_not_overflow_its_link_for_seconds`.

## Status

Open. Both attempts were coded. They gain at most 0.5 s, and lengthen the longest tail by 2.5 and 7.9 s, so neither was kept.

With [the budget that only late answers start](../resend-budget.md), the test's last push takes 2.7 s. Without any budget the test passes, but other overloads then break flows.
