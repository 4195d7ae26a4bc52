# Recovery

## Problem

300,000 misses arrive within 200 ms, while the holders compete with the gateways for cores. Every wrong reaction makes it worse: a dropped packet costs a doubled
TCP timeout, an early `Unreachable` moves the flow and causes another miss, and an early reset breaks P1.

## Structure

A recovery stores facts (the holder's answer, what the sender's copy showed), and one function, `advance_recovery`, derives the next step from those, the cache and the directory. It runs on
every answer and timer. The alternative was a state for each row of the outcome table, which needs a transition for every change of the directory in every state.

A recovery belongs to one session **and one source**. With one for each session, a spoofed packet that arrived first would decide who is asked for the sender's copy and who is reset.
The second direction still sends no query of its own: it waits 10 ms for the first one's answer.

Without I/O, and with 3,000 holders, a miss takes 1.1 to 1.6 µs and its answer (authenticate, open, cache, forward) 2.1 to 3.0 µs, with one answer a datagram (`gateway_cost 300000 3000`, three runs on a
32-core EPYC VM with a load average of 32). So the storm is 1.0 to 1.4 CPU-seconds of protocol work, or 80 to 115 ms on each of 12 workers. With 5,000 flows and 8 holders the two take 0.4 and 1.0 µs, so the rest is probably memory latency.

## Timers

These values were chosen by argument and are held by scripted tests. They have not been tuned against a real storm.

| value | why |
|---|---|
| 512 queries in flight for each holder and worker | Five datagrams out and about forty back. With a 10 ms round trip, one holder still serves 51,000 a second to each worker. |
| Retry after 3 round trips, at least 10 ms, doubling to 160 ms | Scheduling delay, not the network, dominates an inside round trip. |
| Sample from the first transmission, even after a retry | Karn's rule would never measure a holder that is slower than the timeout. |
| Give up after 600 ms in which the **holder** answered nothing, or 1.5 s in all | A timer for each query would expire the tail of a queue that is moving. |
| At least three queries before giving up | A worker that was itself paused sees every timer expired, with the answers in its socket. |
| 50 ms if the holder is unknown or out of lease | Another gateway is the better bet. |

A full table drops the packet silently. `Unreachable` there would move the overload to the next gateway.

## Fairness

A fixed share for each source fails when thousands of devices are behind one address, and a fixed share for each holder fails when 40% of the flows have one. So the limit is a dynamic threshold, as
in switch buffers: a holder or a source may use 8 times what is still free. One alone gets 8/9 of the table, and there is always room for the next. New connections are refused at 90%, just
above 8/9, so that one dead backend does not stop the gateway from accepting connections. Holders outside the directory share one account, or a sender could invent identifiers.

## Evidence

The first table reset a flow when the holder had departed and the record had a *lower counter*. The [model check](model-check.md) found a live flow that this resets: the successor started with its clock set
back and reached only another gateway. Now a departure is evidence only against the incarnation that it names. Counters are compared only after a denial, which proves that the denying process is running.
The price: if a holder restarts and its successor then says goodbye, the first process's flows end by `user_timeout`.

An outside sender is asked for its copy only within the bytes that it sent. A bare ACK pays for two queries and the final answer.
