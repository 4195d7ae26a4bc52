# Balancing without shared state

## The problem

Operators expect weights with slow start, least-connections and source affinity. Three things make the usual forms wrong here.

- Gateways share nothing, so none knows how many flows the others have just sent to a backend.
- The only load figure is the flow count in a heartbeat, up to a second old.
- A gateway keeps no state for a handshake. If a retransmitted SYN picks another backend, the protocol stays correct (the opener keeps the
  first SYN-ACK and denies the other), but the first backend holds a half-open flow, for minutes if its SYN-ACK was lost. A pick should stay a function of the SYN.

## Least-connections

A throwaway fluid model compared the options: 10 backends, reports once a second at random phases with 2% noise, exponential lifetimes, one run each.
*Join* adds an empty backend to flows that last 60 s. The other columns are the worst ratio of the highest flow count to the mean, in the second minute.

| rule | join: peak share, over fair | join: seconds to 90% of the mean | flows of 50 ms | flows of 2 s | one backend 4 times slower |
|---|---|---|---|---|---|
| hash only | 1.0 | 138 | 1.00 | 1.00 | 3.08 |
| the least reported count | 10.0 | 6 | 10.00 | 4.12 | 3.96 |
| the lesser of two choices | 1.9 | 38 | 1.90 | 1.23 | 1.42 |
| weight × (mean/count) | 3.3 | 54 | 1.28 | 1.02 | 1.83 |
| weight × (mean/count)⁴ | 4.0 | 21 | 2.37 | 1.15 | 1.30 |
| squared, smoothed over 4 s | 3.3 | 27 | 1.03 | 1.02 | 1.51 |
| **fourth power, smoothed over 4 s** | 3.6 | 20 | 1.05 | 1.05 | 1.29 |
| fourth power, smoothed over 8 s | 3.4 | 22 | 1.04 | 1.03 | 1.30 |
| eighth power, smoothed over 4 s | 4.1 | 17 | 1.22 | 1.07 | 1.17 |
| eighth power, smoothed over 8 s | 3.8 | 20 | 1.06 | 1.07 | 1.16 |

The factor is clamped to between 1/16 and 4.

- The textbook rule is worse than no balancing in three of the cases. Everything goes to one backend until its next report.
- Two choices was the first guess, since it is the standard answer to herding. With reports that are older than the flows, it still swings
  each backend between none and twice its share, and any swap of two ranks moves retransmitted SYNs.
- Feedback on weights needs smoothing. The exponent alone buys the slow-backend column and loses the short-flow one; the smoothing alone then takes that from 2.37 to 1.05.
- The eighth power over 8 s scores about as well. The lower gain was chosen as a margin for late reports, which the model does not have.

The real controller is tested in `pumice-gateway/tests/gateway/balancing.rs`: with one of four backends four times slower, the ratio is 1.22
against 2.25 for the hash alone. With 100 ms flows, 0.2% to 0.8% of SYNs would pick another backend a second later.

The count covers all of an endpoint's flows, because the heartbeat has no count for each service.

## Slow start

It is one more factor on the weight, refreshed four times a second. The question was when the ramp starts. "When this gateway first saw the
backend" would make a restarted gateway give a new backend its full share at once, since all backends would be equally young. So the first offer that a gateway
sees is dated to the process start, from the heartbeat's uptime, and only a later one to its arrival. During the ramp the load factor is capped at 1, or
least-connections would undo the ramp for an empty backend.

## Source affinity

Reusing the trie with a hash of the source would have been three lines. But removing a backend shifts the thresholds on its path:
removing one of 200 moved 3,818 of 200,000 keys, where 965 had to move.
That is harmless for new connections, and wrong for affinity. Weighted rendezvous hashing moves exactly the sources that must move. It is linear in the backends, with a
logarithm only for the few that beat the best so far. A ring was not built: slow start would rebuild about 100 points a backend four times a second.

The first version hashed the inner source address only. Outside endpoints all default to 192.0.0.8, so every device would have gone to one backend. The hash now includes the underlay IP address.

## A backend as its own client

Both ends of a flow have one session id, and an agent finds flows by it. So a backend that was picked as its own acceptor could not complete the handshake. Making it work would
add a side to every lookup, query and denial, for a connection that loopback serves better. The gateway passes the opener over, and refuses with its own reason if there is no other backend.

## Drain

`drained_endpoints` is configuration, like revocation, and not an admin call. A gateway has no disk state, so a drain held in memory would be lost at its next restart.
