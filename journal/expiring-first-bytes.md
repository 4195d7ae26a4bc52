# A copy of a plain flow's first bytes expires

## Problem

A server that uses SYN cookies accepts a late copy of a flow's first bytes as a new connection, once it has forgotten the first one. A paused gateway makes such a copy without any loss, since the host resends through another gateway.
Version 0.3.1 [kept the server's connection alive](bugs/paused-gateway-replays-a-request-to-a-cookie-server.md) for 2.5 s after a resend, by delaying the host's last ACK or RST. That could not help if the server aborted, and the delayed ACK missed P4 in most plain storms.

## Decision

At most one copy is deliverable at any time. A `PlainDeadline` frame precedes each copy with the time of the host's next resend, between 0.25 and 1 s later on a short path. The gateway drops the copy after that time, and the host holds back its own resends and TCP's until then.
The deadline is on the [cluster time](epochs.md), so it also covers a queue before the gateway's socket, and a host need not know which gateway a router picks. The guard is gone.

| choice | why |
|---|---|
| A frame of its own | Version 0.3.1 skips it and forwards the packet. The XDP program passes such a datagram to a worker, so it needs no clock. A full segment has no room for the 11 bytes, and is split in two. |
| Not the urgent pointer or the IP identification | They cost no bytes, but XDP and 0.3.1 would send the value to the server, and XDP would not obey it after a pause of its VM. |
| At least 250 ms | The earlier attempts dropped every copy after 40 or 150 ms, so throttled gateways took 0.8 s. A plain flow's first move comes after about 285 ms anyway. |
| No deadline after 2.5 s without an answer | Otherwise a queue of over 1 s would drop every copy, and break the flow. This [repeated requests](bugs/late-copy-of-first-bytes-repeats-a-request.md), so lifetimes now grow instead. |
| The gateway converts a deadline with the offset that it last told that host | With its present offset, one host with a fast clock would expire every other host's copies until their next heartbeats. |
| The worker reads the clock just before it writes the packet | The signal of `SendDeadline` would close the last microseconds too, but it discards the whole turn, and needs two more system calls for each connection. |

## Measurements

The three tests `short_pause_of_a_gateway_*` pass without the guard, among them the one whose server aborts. No seed fails among 15,000 fresh ones with plain peers, from 9000000000900000000.

The time from a connected flow's first byte to its answer, while both gateways are stopped for a part of each period. It has the median and the maximum of 40 flows in ms, in three alternating runs of debug builds on a loaded machine:

| the gateways run for | guard | deadlines |
|---|---|---|
| 50 of 100 ms | 3 / 52, 3 / 49, 5 / 54 | 6 / 50, 1 / 51, 7 / 55 |
| 10 of 100 ms | 45 / 93, 38 / 86, 49 / 94 | 40 / 87, 48 / 91, 44 / 91 |
| 50 of 250 ms | 81 / 206, 86 / 204, 71 / 188 | 73 / 194, 74 / 195, 73 / 194 |
| 100 of 600 ms | 197 / 486, 202 / 494, 195 / 508 | 212 / 948, 197 / 949, 200 / 952 |

Only the last row, whose stops outlast a deadline, pays: a dropped copy can wait for one more stop.

In the lab with XDP, one of two gateways was killed under plain flows, three times for each build and size:

| burst; outbound connections a second | guard | deadlines |
|---|---|---|
| 15,000; 1,500 | one run missed P4 for a flow, by the delayed ACK | all passed |
| 70,000; 6,000 | one run missed P4 for four flows; median stalls of 307, 545 and 399 ms; 11.4, 11.4 and 12.4 CPU-s | all passed; 490, 500 and 455 ms; 12.0, 11.9 and 11.5 CPU-s |

The machine was too busy to resolve a difference in the stalls. The full-size storm was not run.

## Two regressions of the first version

**The deadline ignored the path.** A host whose wall clock is behind learns the cluster time from answers, so it lags by the delay from the gateway, and the copy then takes the delay to it. Every first copy expired above a round trip of 250 ms: an answer took 0.75 s at 280 ms, and 3.7 s at 1.2 s.
A copy now lives for at least 250 ms plus the round trip of the heartbeats to its gateway. That is a minimum and not an addition, which would have postponed every resend. The flow's own estimate does not serve, since its first sample is capped at 125 ms and includes the server's distance.

**A gateway of 0.3.1 skips the deadline.** We had left that to the order of the upgrade, but a rollback of the gateways has the other order. One pause of 1.5 s made a server read all of 20 requests twice.
Such a gateway's answers have no cluster time, and it discards its queue after a pause of 2 s. So while a host knows one, a copy lives for 2.5 s, and the same rule holds back the next.

| option | why not |
|---|---|
| Bring the guard back for such gateways | It meets P4, but it is a second mechanism, and fails if the server aborts. |
| Never resend through another gateway | A flow whose gateway has died would hang. |
| Wait only if the flow's own gateway is old | Routers or a relay may pass the copy to another. |

## Costs, and what remains

- A lost first segment is repeated after about 285 ms, where TCP's loss probe could have come sooner.
- With XDP, each outbound connection sends one more packet through a worker.
- A late final ACK has no deadline, so a cookie server can get an empty second connection. It reads nothing from it.
- While a host knows a gateway of 0.3.1, a lost first segment is repeated after 2.5 s, which misses P4. Upgrading the gateways before the hosts avoids that.
- If the first copy arrives and the server's ACK and RST are both lost, the host resends, and the server reads the request again. Linux alone does the same.
