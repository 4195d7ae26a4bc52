# A slow log disk stopped all forwarding

**Found by** an independent model tester. With `flow_log.sync`, an `fdatasync` of 2.2 s and five new connections a second, established flows broke. The previous release only delayed them.

**Cause.** A worker [sends nothing of a turn that has lasted 2 s](paused-gateway-sends-stale-plain-segments.md), and every turn had a new flow to record.

**Fix.** After a write of 1.75 s or more, a thread does the writes, until one is faster. The worker holds each SYN-ACK until its record is written, and then looks its opener up again. A background write of 10 s blocks the log, as a full disk does.

| attempt | result |
|---|---|
| Block the log for 10 s after a slow write | Established flows survived, but 0 of 553 new connections opened, against 150 with the previous release. |
| Drop the SYN-ACK, and pass a retransmission once the record is written | 153 of 600 connections timed out after 30 s. |
| Hold the SYN-ACK (the fix) | The longest stall was 2.3 s. 535 connections opened, in about 5 s each, and 88 timed out. That rate matches the single client's limit of 16 slow handshakes. At one connection a second for each of eight kinds of flow, all 160 opened within 6.7 s. |
| Exempt the write from the deadline | Not tried: it would send stale segments again. |

**Cost.** The first slow write still delays established flows. While the disk is slow, each new flow needs a recovery, and a kill loses the waiting records of recoveries, migrations and ends.

Tests: `deferred_log_opens_a_flow_only_after_the_batch_with_its_event_is_confirmed`, `slow_log_stays_unblocked_and_is_written_in_the_background_until_a_write_is_fast`, `background_write_that_hangs_blocks_the_log_and_loses_no_line`.
