# What heartbeats cost a gateway

## The problem

With 3,000 backends an idle gateway used 15% of a core on the test VMs, against a target of 5%. The limit of 3,200 heartbeats a second had been derived from the cost of
a datagram in a full batch, 6 µs each way. Heartbeats do not arrive in batches.

## Options

Two idle gateways and 3,000 backends on loopback, on 8 cores of a busy 32-vCPU VM. The figure is the scheduler's run time of the control thread over 8 s. It includes the lab's five status requests a second.
The other threads add 0.6% in every row, nearly all for those requests.

| variant | wake-ups a second | control thread, % of a core |
|---|---|---|
| a turn for whatever has arrived | 1,500 to 1,600 | 9.2, 8.2, 10.2, 9.5 |
| turns of 3 ms, as a worker's | 298 | 7.1 |
| turns of 8 ms | 124 | 6.2, 6.0 |
| **turns of 8 ms, and 2,000 heartbeats a second** | 110 | **4.4, 4.5, 4.5** |

The first and the last row were timed alternately, except for the 9.2.

I expected wake-ups to be nearly all of it. They were a third. With turns of 8 ms, a heartbeat still costs 17 µs: 38% is `sendmmsg`, 30% the rest of the kernel, and 28% our code, mostly cache misses, since
each endpoint's entry is touched once a second. Code that cost nothing would have left 4.3%, so I did not tune it. Only fewer heartbeats help.

## The price

- The period now grows from 2,000 endpoints on. At 3,000 it is 1.5 s, so a lease, which is P6's bound after a silent crash, is 4.5 s where it was 3 s. At 30,000 it is 45 s where it was 28 s.
- From 500 endpoints on, a heartbeat waits up to 8 ms. Longer turns would save up to another 0.5%, but endpoints time their probes from these round trips, and would then notice a dead gateway later.

The lab had a fixed lease of 3 s in its P6 check, which was already too short above 3,200 endpoints. It now uses the product's formula.
