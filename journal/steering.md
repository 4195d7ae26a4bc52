# When a flow leaves its gateway

[failover](failover.md) has replaced these rules.

## Problem

The stall of a flow is detection, plus recovery, plus one round trip. Recovery takes about a millisecond, so the
stall is nearly all detection. If TCP's timer detects the failure, the stall is at least 200 ms + RTT, and 600 ms after one
more loss. The hard case is a device with one flow: it has no other traffic to learn from.

## Options

| option | stall at a 20 ms round trip (computed) | cost |
|---|---|---|
| Move on TCP's retransmission | 220 ms | none |
| Probe the gateway when the answer is overdue, then move | 65 + 3 × 30 + 20 = 175 ms | 3 more datagrams a flow, to a dead address |
| Move and resend as soon as the answer is overdue | 65 + 20 = 85 ms | one lookup for each false alarm |
| Send every first packet after silence through two gateways | 20 ms | doubles the traffic and cache of all idle flows, all the time |
| Devices exchange heartbeats with their gateway | 20 ms once noticed | 12 million devices at even one a minute is 200,000 datagrams/s, and would still miss a fresh failure |

We chose the third. A false alarm is cheap only because sessions are immutable and any gateway may serve any flow.

The timeout is 1.5 × RTT + 35 ms, of which 20 ms is the peer's delayed ACK. The agent derives all this from sequence numbers, below TCP,
so Linux's TCP gets the same failover.

## Guards against feedback

- The first two resends include exactly one move, and the second waits at least 250 ms. A test delays a backup by 400 ms and sees one move.
- The second resend starts a [widening search](bugs/slow-search.md) and moves only if its own gateway is silent while another answers. This also finds the last survivor of 40 in under 500 ms.
- An ambiguous round-trip sample still raises the estimate, by at most a factor of two. With Karn's rule alone, a path whose delay has grown past the timeout
  would raise a false alarm on every exchange and never give a sample again.

## Hosts with many flows

A first idea was to probe any gateway that had been silent for 10 ms under traffic. Arithmetic rejected it: at full size a backend sends about three
flows a second through each gateway, every answer takes a 20 ms outside round trip, and so nearly every segment would have caused a probe.
A host now probes after four unanswered segments, three times at 10 ms, which leaves a dead gateway after 40 ms. Quieter hosts rely on each flow's own timer.

## Who follows whom

If both ends answered through the gateway that delivered the last segment, two ends that start on different gateways would swap for ever, since
their segments cross in flight. So the acceptor always follows, and the opener follows only a duplicate or a segment that ends a silence.
When the list changes, the opener alone rebalances.

Following is wrong under a one-way partition, so every second answer to repeated duplicates goes through another gateway. The first version of
that rule had a hole: see [the bug](bugs/repeated-out-of-order-segment.md).
