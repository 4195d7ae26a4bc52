# Protection against wrapped sequence numbers

## Problem

A gateway was paused with segments in its socket. The flow moved, advanced by 4 GiB, and the gateway resumed. The receiver took the old segments
for new data: the stream had wrong bytes, the right length and a clean end. At 10 Gbit/s a wrap takes 3.4 s, and a pause has no upper bound.
The [built-in TCP](own-tcp.md) had left timestamps out to keep two SACK blocks.

## Options

| option | verdict |
|---|---|
| A gateway discards what it received before a pause | It can be paused between that check and the send. |
| 64-bit sequence numbers | Exact, but Linux's TCP has none, so the TUN agent would need state that survives its restart. |
| RFC 7323 as written: a clock, compared with the last value seen | A millisecond clock changes sign after 24.8 days. The RFC then turns the check off after an idle time, which needs another stored time, and a segment delayed that long looks new. |
| **RFC 7323's option, with a byte count as the clock, judged by the echo** | Chosen. |

The local timestamp starts at the millisecond clock, as Linux's reuse of a TIME-WAIT tuple expects, and advances once for each 16 MiB acknowledged or received.
A segment whose echo is more than 2.5 GiB old is dropped. A current segment lags by at most two windows of 1 GiB, and a wrapped number is acceptable only after 3 GiB.
No time is involved, so delay, rate and idleness do not matter. The echo is our own value, so nothing is assumed of the peer's clock. Linux applies its own check to our
timestamps, which needs one tick in 2 GiB. Old ACKs are rejected too: one would have freed data that never arrived.

## Costs

- 12 of 1,169 payload bytes, and 9 bytes of state. A connection stays at 120 bytes, because [its congestion state shrank](pacing.md).
- One SACK block instead of two. The receiver already sent an ACK for each changed range. At 1% loss each way, 0.02% of a simulated stream is retransmitted needlessly, and at 10% loss 1.4%.
- The agent's own probes and repeated ACKs have no timestamps. After 2.5 GiB such a segment may update the window, but neither carry data nor acknowledge any.

## What went wrong

The option made an IPv6 SYN 100 bytes. The gateway rebuilt SYNs in a buffer of 88, and panicked. The simulator and the fuzz targets both found it on their first run.

Tests: `wrapping.rs` in `pumice-tcp` moves 4 GiB each way, and replays an old segment on each of 60 days. `segment_that_is_delayed_across_a_sequence_wrap_is_dropped` moves 4 GiB
through a simulated cluster in about 2 s, with 9,000-byte datagrams, so it needs no hook that skips ahead. The seeded simulations move too little to wrap.
