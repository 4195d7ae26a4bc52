# A paused gateway replays a request to a server that uses SYN cookies

**Found by** an independent model tester. 0.3.0 has it too.

**How it showed.** Twenty outbound flows connected to a plain server with `tcp_syncookies=2`. Their gateway was paused, and the router withdrew it. Each sent a request, read the answer and closed.
After a pause of 1.5 s the server accepted all 20 again and read each request twice, and after one of 0.15 s it did so for 13. It read no repeat without the pause, without cookies, or after a pause of 3 s.

**Cause.** The host resends the request through another gateway, and the paused one delivers the original later. The server closed last, so it has no `TIME-WAIT`, and Linux keeps no record of a used cookie.
Any network that delays a copy can cause this. Pumice makes the copy after about 50 ms, where Linux waits for 200 ms, and a gateway discards its queue only after a pause of 2 s.

**Fix.** The copy is a harmless duplicate while the server has the connection. So for 2.5 s after an outbound flow has resent its first bytes, the host delays the segment that would end the server's state:
the ACK of the server's FIN, which leaves it in `LAST-ACK`, or its own RST. Data and both FINs pass at once. This needs nothing of the gateway, so it also covers an old one, a paused virtual machine and a queue in the network.
The reproduction script then showed no repeat after pauses of 0.15, 1.5 and 1.85 s.

**Cost.** Only flows that resent their first bytes pay. The server learns of their abort up to 2.5 s later, and repeats its FIN meanwhile. They keep their public port until then, and a proxy delays its exit: 2.6 to 2.8 s instead of 0.4 to 1.1 s.
A host with 30 ports that aborted 20 such flows about every 1.7 s had 30 of 120 connections refused, and none before.

**Tests.** `short_pause_of_a_gateway_replays_no_request`, `short_pause_of_a_gateway_replays_no_request_of_a_client_that_aborts`, and the simulator's module `plain_replays`.

**Attempt for a server that aborts.** After its RST, no segment of the host can keep its state, and it read 20 of 20 requests twice. So a worker took a turn every 10 ms, and dropped the outbound flows' segments of a turn
that had lasted 40 ms, which is below the host's first resend. No request was then repeated after pauses of 0.15 and 1.5 s. But gateways that were stopped for a part of every 100 ms, as under a CPU quota, lost ordinary data:

| the gateways run for | upload without the rule | with it |
|---|---|---|
| 50 ms (two runs) | 33.7 and 34.1 MB/s | 21.0 and 24.9 MB/s |
| 10 ms (one run) | 6.6 MB/s | 1.6 MB/s |

**Attempt for first segments only.** The host marked each segment with a flow's first bytes, and the worker dropped only those after a turn of 40 ms. The server then read no repeat after pauses of 0.1, 0.3 and 1.5 s, where it read 20 of 20 without the rule.
But a throttled gateway also drops the only copy, and then most resends. The table has the time from a connected flow's first byte to the answer, as the median and maximum of 40 flows in each run:

| the gateways run for | without the rule | drop after 40 ms | drop after 150 ms |
|---|---|---|---|
| 50 of 100 ms (two runs) | 2 and 2 ms, up to 39 ms | 2 and 207 ms, up to 781 ms | 1 and 2 ms, up to 38 ms |
| 10 of 100 ms (two runs) | 42 and 42 ms, up to 88 ms | 797 and 827 ms, up to 1,730 ms | 41 and 42 ms, up to 92 ms |
| 50 of 250 ms (one run) | 146 ms, up to 201 ms | not run | 872 ms, up to 1,143 ms |

A limit of 150 ms spares the default quota period of 100 ms. It only moves the harm to longer stalls, and the server still read 20 of 20 requests twice after a pause of 0.1 s.
A gateway cannot tell whether another one has delivered a copy meanwhile, nor whether the server uses cookies, so every outbound flow would pay. Neither rule sees a delay before the gateway's socket.

## Status

Fixed unless the server aborts the connection, or the host's process is killed within those 2.5 s. Two discards after a pause of 40 ms were coded for the first case, and not kept. That of all segments cost throttled gateways a quarter to three quarters of an upload's rate,
and that of first segments delayed their flows' first answer from 42 ms to 0.8 s. `known_issue_short_pause_of_a_gateway_replays_no_request_that_the_server_aborts` shows that case.

## The guard and P4

`storm-plain` then missed P4 in 4 of 4 runs, for 141 to 353 short flows, whose waits in three runs ended about 2.5 s after the routers had converged. `e52f8e1` passed two of three runs, and missed it for 13,036 flows in the other.
The lab's plain devices are agents with `is_plain_peer`, so they delayed their last ACK too, which no ordinary TCP does. They now have no guard.

Of two further runs one passed. In the other, two plain servers waited 2.4 s for an ACK, which by its timing is the guard of an inside client. That miss is the fix's own cost: `known_issue_fin_of_a_plain_server_is_acknowledged_within_2_s_after_a_resent_request`.
A guard shorter than 2 s would need gateways to discard their queues after a shorter pause. That was not tried.

[Deadlines on the first bytes](../expiring-first-bytes.md) have since replaced the guard, and closed both open cases.
