# The flow log holds a handshake that never completed (open)

**Found by** an independent model tester. A plain client's SYN waits at a gateway for over a second, and its retransmission connects through another gateway or worker. If a backend joins meanwhile, the two copies can reach different backends. The client ignores the second SYN-ACK, but `flow-log` answers `held` for both.

| trigger, with a backend that joins | clients with two holders in 0.4.0 | now |
|---|--:|--:|
| One of two gateways is paused for 1.2 s. | 19 of 40 | 21 of 40 |
| The same for 2.8 s | 0 of 40 | 0 of 40 |
| Two of four XDP workers are stopped for 2.5 s. | 0 of 500 | 6 of 500, and in another run 8 after 130 s |

The last trigger is new, because [a SYN now takes another worker's ring](../linux-client-storms.md#the-syn-flood-the-clients-timers) if its own has a queue. Every answer also named the true holder, and no connection was harmed.

**Cause.** A gateway writes `opened` before each SYN-ACK. An agent reports the end only of an established flow, and a handshake that times out sends no RST.

**Options.** None was built.

| option | objection |
|---|---|
| Report a handshake's timeout as an end. | The answer stays wrong for `user_timeout`, and a flood makes the agent send a report for each forged SYN that it has kept. |
| Drop SYNs that have waited for a second. | A ring's record has no time, and a copy that the network delays has the same effect. |
| Log the completion of each handshake. | It corrects the answer at once, but adds a frame and a record to every connection. |

**Test.** `known_issue_end_of_an_unfinished_handshake_is_logged`.
