# Model checks

## Problem

The simulator samples executions. Two parts of the protocol decide safety through orderings that
are rare in a random run: the handshake, where two gateways can make different records for one SYN,
and the reset rules, where a gateway acts on a directory that may be stale. Both are small enough
to explore completely, and both could be checked before any gateway code existed.

## Method

`testing/pumice-sim/tests/model_check` holds two `stateright` models, written from
`docs/development/protocol.md`. The network is a set that only grows, so loss, duplication, reordering, delay
and partitions need no actions of their own.

| model | size | unique states |
|---|---|---|
| handshake | 2 openers on one inner address, 2 backends, 2 ports, 1 retry | 12,579 |
| the same, with both SYNs offered to both backends | | 2,971,957 (31 s, no violation; run once, too slow for CI) |
| reset rules, one process at a time | 2 processes, 5 kinds of succession, 3 nonces, gateway restarts | 138,176 |
| reset rules, overlapping processes | the successor is at a new address | 94,383 |

A model that cannot fail proves nothing, so the tests remove each rule in turn and require a
counterexample. The shortest ones have 5 to 12 steps.

| rule removed | property that fails |
|---|---|
| the acceptor arbitrates tuples | two live flows share a tuple |
| the opener keeps the first `Accept` | two applications accept one connection |
| the opener checks its nonce | it keeps another connection's session |
| the acceptor matches the session id | an old ACK establishes a new flow |
| the acceptor keeps a half-open flow | a live flow is lost |
| a recreated flow rejects the old final ACK | one connection is accepted twice |
| a timeout is no evidence | a live flow is reset |
| departure evidence names an incarnation | a live flow is reset |
| a denial compares counters | the older of two processes resets the newer one's flow |
| the later nonce holds an address | a delayed heartbeat makes the running process depart |
| a lease starts when its nonce is issued | a dead process is served after one lease |
| a departure is final | a delayed heartbeat revives an address |
| the younger process wins | a successor whose clock was set back is locked out |

## What it found in the first draft of the protocol

1. **Departure and a lower counter reset a live flow.** The draft reset a flow if the holder "has
   departed" and the record named the departed incarnation *or a lower counter*. In six steps: the
   first process says goodbye at gateway A with counter 2; its successor starts with the clock set
   back (counter 1), reaches only gateway B and accepts a flow; a packet of that flow reaches A.
   Counters order incarnations only at gateways that have seen both. Departure evidence must name
   the record's incarnation.
2. **Raising a counter from a record defeats the guard beside it.** When a denial comes from an
   incarnation whose counter is not above the record's, the gateway sends `Unreachable` and tells
   the holder to raise its counter. If that holder is the *older* of two running processes, and
   this gateway cannot hear the newer one, the next denial resets the newer one's flow. The
   gateway cannot tell this case from a successor whose clock was set back, for which P5 needs the
   raise. So the assumption "one identity runs in one process at a time" is necessary, not only
   convenient. The test `overlap_and_partition_defeat_counters` keeps the counterexample.
3. **The half-open flow must outlast the opener's two timeouts.** The model may expire a half-open
   flow only when its opener has given up. An opener can receive its `Accept` just before its
   connect timeout, and then has a whole `user_timeout` to deliver the final ACK.

## Limits

The models are of the specification, not of the code; the simulator covers the code. They have no
damaged backups and no keys, and they check safety only.
