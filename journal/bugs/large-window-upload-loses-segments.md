# An upload lost its segments beyond 32 MiB

**Found by** an independent model tester, with 256 MiB socket buffers, a round trip of 400 ms and 3 losses in 100,000 packets. A plain client's upload had 244,000 to 401,000 `recovery_failed` drops in 22 s, and 31 to 35 MB/s instead of 68 to 79. No release had this on ordinary flows.

**Cause.** [The check of the peer's sequence number](../stale-holder-entries.md#the-peers-sequence-number) allowed a constant 32 MiB around the cumulative ACK. That ACK stays at a lost segment while the peer fills a window of 200 MB, so the holder did not claim the rest.

**Fix.** The limit is the largest window that the flow has advertised, and at least 32 MiB. It also applies behind the ACK, where a peer that has lost a window of ACKs resends. The limits of an inexact RST and of the highest received number had the same constant.
A restored flow takes its window scale from the state file's handshake, and its window from its next segment.

**Rejected.** The scale's largest window, `65535 << scale`, needs no running maximum. But on a host with large buffer limits, every small flow would accept up to half of all sequence numbers.

The tester's script now has no drop and 69 MB/s, in one run.

Tests: `sequence_number_within_the_largest_advertised_window_is_claimed`, `restored_window_scale_applies_to_the_next_advertised_window`.
