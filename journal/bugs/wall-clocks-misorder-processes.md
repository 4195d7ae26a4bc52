# One wrong wall clock misordered two processes

**Found by** the simulator and independent model testers, as three bugs:

| bug | effect |
|---|---|
| [A successor with a slow clock passed for a resumed VM](successor-passes-for-a-suspended-process.md) | It was fenced. |
| [An old process behind a partition raised its counter](old-process-raises-its-counter.md), or had the higher one | Its denials reset the successor's flows. |
| [A process whose clock was set back deferred to its predecessor](clock-step-delays-a-predecessors-resets.md) | Lost flows were reset late. |

**Cause.** Uptimes give the true order unless a VM was suspended, and nothing showed whether one was. A record has only a counter. So wall clocks decided in all three.
Each had been argued impossible from the inputs of the gateway and the denying process. Those arguments overlooked the gateways' wall clocks and the flow's other end.

**Fix.**

1. The time in a lease nonce starts at the gateway's wall clock. A process whose uptime has kept pace with every nonce was never suspended, and says so. Two such uptimes decide alone.
   A wrong gateway clock looks like a suspension, which restores the former rules. It hides one only if it cancels it to within a second.
2. Such a process reports when it first lost a gateway. A gateway asks the sender of a denied segment for how long it has not heard its peer. A peer from before that time was a predecessor, and its flow is reset whatever the counters say, [unless a peer reports a successor](idle-time-resets-a-successors-flow.md).
   The sender answers with a duration, so a delay or its own suspension only makes the flow look younger. Every flow already had that time.
3. Since predecessors' flows no longer need a raise, the process defers to every higher counter of unknown order.

| option | why not |
|---|---|
| Take the counter from the gateway's clock | One gateway with a wrong clock would then cause all three bugs. |
| Send the denier's uptime to the sender | A delayed frame makes a successor's flow look older, and resets it. |

**Wrong guess.** The first version asked only about records with a higher counter. The slow successor was then no longer fenced, but the old process had denied its flow in the 0.5 s before, and that reset it.

**Cost.**

- A heartbeat has 8 more bytes. Endpoints of earlier releases count `IdleTimeQuery` as malformed.
- While a gateway is missing or new, a lost flow whose incarnation no gateway remembers may be reset a round trip later, or 600 ms later if its sender is of an earlier release.
  It [waits](understated-idle-time-delays-a-reset.md) if its sender understates the idle time.
- After a clock step in that state, an earlier release's flow waits too, and so does one that has been idle for too long (below). They used to only if the predecessor's counter lay after the backend's first absence.
  Seeds 881035881 and 881055889 newly have such a late reset, after a step of 5 s and over 12 days of silence. Of the 100,000 seeds from 881000000, 4 fail, against 2 before.

## What remains

The former rules, with their three bugs, apply to a process that has heard two gateways whose clocks differ by over 1 s, or one of an earlier release beside a newer one, and to a suspended VM or a restarted TUN agent.
That process has the inputs of a resumed VM, so the pairs of executions in the three files hold. A successor's flow with the lower counter is also reset if its sender is of an earlier release.

Two hosts' clocks drift apart, and the gateway allows 200 parts per million for that. Of 13 seeds with a late reset, 200008047 now passes. The other 12 still fail, among them 941007634, 230003181 and 512002709. In the seven that were traced, the flow had been idle
for 4 to 30 days, since the first seconds of the run, where the restarts were too. A successor's flow and a fast clock give the same two durations, so the reset waits.
Seeds 614000182, 731002331 and 732009006 are such cases: a wall clock a day back, a new gateway, and flows that had been idle for 22, 12 and 25 days. The allowance of 200 to 440 s exceeds the few seconds between their last segments and the restarts.
`known_issue_process_whose_clock_was_set_back_resets_a_flow_that_was_idle_for_a_day` shows that without a seed.
Seed 513000497 still fails. Some of its gateway processes now have an unset clock, as one in eight has in the simulator.

Tests: the module `superseded_process`. Its three `known_issue_..._if_the_gateways_clocks_differ_too` show what remains.

[Epochs](../epochs.md) have since replaced this mechanism, and closed what remained.
