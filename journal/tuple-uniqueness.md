# Tuple uniqueness

## Problem

No two live flows may share a public five-tuple (P3), although gateways share no state, a flow may be silent for hours, and the gateway that
opened it may be dead. A cache cannot say which ports are taken: it has forgotten exactly the flows that matter.

## Options

Only the last was built. The others were rejected by argument, so their figures are arithmetic, not measurements.

| option | why not |
|---|---|
| Each gateway owns a range of ports | The flows outlive the owner. Its successor cannot know which ports are in use, so it either reissues a live one or never reuses the range. With 40 gateways of 4 workers, a worker has 403 of an address's 64,512 ports. |
| Leases on ports, renewed by traffic | A silent flow loses its port, which breaks P1 or P3. |
| A replicated allocator | 400,000 writes a second, and a quorum on the path of every SYN. |
| The port as a hash of the opener's tuple | Stateless, but two openers collide: with 4,000 flows to one backend on one address, 6% of new flows do. |
| **Hash first, and the acceptor arbitrates** | Chosen. Every flow that could collide ends at the same acceptor, which knows the silent ones too. |

## How the gateway does it

The first choice is a keyed hash of the opener's tuple and nonce, so a repeated SYN makes the same record at any gateway, byte for byte (a test
compares two gateways). The gateway stores nothing. A `Reject` echoes the sealed record, and whichever gateway gets it opens the record,
changes the public address and seals it again.

- **The acceptor names a free port.** Blind retries need 1 / (1 − fill) attempts on average, so 10 at 90% fill, and at 99% sixteen attempts still fail
  85% of the time. With the hint it is one retry, unless two SYNs race for the same port.
- **A full address** (`free_port` 0) moves the flow to the next address in sorted order, so every address is tried. With one address the refusal is immediate.
- **The bound** is 16 retries plus one for each public address, at most 255, carried in the frames since no gateway remembers it.
- **The backend is chosen from the tuple alone**, without the nonce, so that "where would this connection go?" has an answer before the connection exists.

A retry costs one inside round trip, one open and one seal. Without I/O, an `Open` costs 1.6 to 2.6 µs and an `Accept` 1.7 to 2.7 µs
(`cargo run --release -p pumice-gateway --example gateway_cost -- 300000 3000`, three runs on a busy 32-core EPYC VM).

## What it does not give

A repeated SYN whose first choice conflicted can be given another free port than the first time, and so makes a second session. The opener keeps
the first `Accept` and denies the other. The cost is a half-open flow for one round trip.

A port that an acceptor suggests outside this gateway's range, as during a change of the range, is treated as "this address is full".
