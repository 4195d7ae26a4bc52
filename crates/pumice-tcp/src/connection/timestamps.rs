//! Protection against wrapped sequence numbers, with the timestamps option of RFC 7323.
//!
//! The local timestamp counts bytes, not time, and a segment is judged by its echo of that count,
//! not by the peer's clock. So the check holds at any rate, delay and idle time. The peer may be
//! any TCP, whose own check needs only a timestamp that advances at least once in 2^31 bytes.

use pumice_wire::{SegmentHeader, SequenceNumber, TcpFlags, Timestamps};

use super::{Connection, Flags};

impl Connection {
    /// The option for an outgoing segment.
    #[inline]
    pub(super) fn get_timestamps(&self) -> Option<Timestamps> {
        (self.flags.contains(Flags::TIMESTAMPS)).then_some(self.timestamps)
    }

    /// Records that `SND.UNA` or `RCV.NXT` has moved from `previous` to `current`.
    #[inline]
    pub(super) fn advance_timestamp(&mut self, previous: SequenceNumber, current: SequenceNumber) {
        let tick_count = self.timestamps.count_bytes(previous, current);
        self.age_ticks = self.age_ticks.saturating_add(tick_count);
    }

    /// Gives the segments after a retransmission timeout a new timestamp (RFC 6298, 3).
    pub(super) fn mark_retransmission(&mut self) {
        if self.can_mark_retransmissions() {
            self.timestamps.value = self.timestamps.value.wrapping_add(1).max(1);
        }
    }

    /// Ends the backoff if `header`, which is about to advance `SND.UNA`, echoes the latest retransmission. Karn's rule
    /// voids that sample, and an idle connection would keep its backoff for the next loss.
    ///
    /// A peer that gets the original and its copy together echoes the copy too. So the backoff of a second timeout
    /// in a row remains, or a path that delays every segment like that would never give a sample.
    #[inline]
    pub(super) fn end_backoff_after_loss(&mut self, header: &SegmentHeader) {
        let is_timed_out = self.path.is_timed_out();
        if is_timed_out
            && !self.flags.contains(Flags::ACKNOWLEDGED_AFTER_TIMEOUT)
            && self.can_mark_retransmissions()
            && (header.timestamps).is_some_and(|peer| peer.echo == self.timestamps.value)
        {
            self.path.rtt.end_backoff();
        }
        (self.flags).set(Flags::ACKNOWLEDGED_AFTER_TIMEOUT, is_timed_out);
    }

    /// The marks of a long outage would make a current echo look stale. So they end while the peer still has over
    /// a window of bytes in which to echo them, before [`Self::is_stale`] applies.
    fn can_mark_retransmissions(&self) -> bool {
        self.flags.contains(Flags::TIMESTAMPS)
            && self.age_ticks < Timestamps::MAX_ECHO_AGE_TICKS / 8
    }

    /// Whether the numbers in `header` may be from before a wrap.
    #[inline]
    pub(super) fn is_stale(&self, header: &SegmentHeader, has_content: bool) -> bool {
        if self.age_ticks <= Timestamps::MAX_ECHO_AGE_TICKS
            || !self.flags.contains(Flags::TIMESTAMPS)
        {
            return false;
        }
        if let Some(Timestamps { echo, .. }) = header.timestamps {
            return self.timestamps.is_stale_echo(echo);
        }
        if !self.flags.contains(Flags::TIMESTAMPS_RECEIVED) {
            return false;
        }
        // The agent's own window updates and last ACKs have no timestamps.
        let is_last_ack = self.flags.contains(Flags::FIN_SENT | Flags::FIN_RECEIVED)
            && (header.sequence, header.acknowledgment) == (self.receive_next, self.send_next);
        has_content || header.acknowledgment != self.send_unacknowledged && !is_last_ack
    }

    /// Updates `TS.Recent` from an acceptable segment (RFC 7323, 4.3). The values are not compared,
    /// since the peer's clock may have wrapped while the connection was idle.
    #[inline]
    pub(super) fn update_timestamp_echo(&mut self, header: &SegmentHeader) {
        if let Some(timestamps) = header.timestamps
            && !header.sequence.is_after(self.last_acknowledgment)
        {
            self.timestamps.echo = timestamps.value;
            self.flags.remove(Flags::ECHO_DELAYED);
            if !header.flags.contains(TcpFlags::SYN) {
                self.flags.insert(Flags::TIMESTAMPS_RECEIVED);
            }
        }
    }
}
