//! Decides whether a plain peer's segment belongs to this connection or to another on its tuple.
//!
//! A gateway answers an unclaimed segment with an RST whose sequence number is that segment's
//! acknowledgment. The peer accepts it only if that is its `RCV.NXT`, which lies between this end's
//! `SND.UNA` and `SND.NXT`. So a connection that claims that range is never reset by mistake.

use pumice_wire::{SegmentHeader, SegmentSummary, SequenceNumber, TcpFlags};

/// An acknowledgment this far behind is still delivered, since paths reorder.
const MAX_REORDERING: u32 = 1 << 16;
/// The bytes in flight in one direction that are allowed for. Linux's default limit is 6 MiB.
const MAX_FLIGHT: u32 = 1 << 25;

/// How a segment relates to a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Match {
    /// The peer could send it now.
    Current,
    /// A later segment has overtaken it.
    Reordered,
    /// It may be the connection's, but TCP must not see it: a much older one, or an inexact RST.
    Distant,
    Foreign,
}

/// The sequence numbers of one connection, as its peer sees them.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct ClaimWindow {
    send_unacknowledged: SequenceNumber,
    /// The bytes before `send_unacknowledged` that were really sent, up to [`MAX_FLIGHT`].
    history_length: u32,
    pub send_next: SequenceNumber,
    pub last_acknowledgment: SequenceNumber,
    /// The end of the highest segment received, which may not be acknowledged yet.
    receive_next: SequenceNumber,
    /// Until the local TCP has sent a segment, only it can judge.
    pub is_known: bool,
    /// An earlier process may have sent more than `send_next` says.
    pub is_restored: bool,
}

impl ClaimWindow {
    #[inline]
    pub fn classify_segment(&self, segment: &SegmentSummary) -> Match {
        let is_within = |number: u32, first: SequenceNumber, last| {
            SequenceNumber(number) - first <= last - first
        };
        let (oldest, newest) = (
            self.send_unacknowledged,
            self.send_next + MAX_FLIGHT * u32::from(self.is_restored),
        );
        let expected = self.last_acknowledgment;
        match segment.acknowledgment {
            _ if !self.is_known && !self.is_restored => Match::Foreign,
            Some(_) if !self.is_known => Match::Current,
            None if !self.is_known => Match::Distant,
            Some(number) if is_within(number, oldest, newest) => Match::Current,
            Some(number) if is_within(number, oldest - self.history_length, oldest) => {
                match oldest - SequenceNumber(number) <= MAX_REORDERING
                    && is_within(
                        segment.sequence,
                        expected - MAX_FLIGHT,
                        expected + MAX_FLIGHT,
                    ) {
                    true => Match::Reordered,
                    false => Match::Distant,
                }
            }
            None if is_within(segment.sequence, expected, self.receive_next) => Match::Current,
            None if is_within(segment.sequence, expected - 1, expected + MAX_FLIGHT) => {
                Match::Distant
            }
            _ => Match::Foreign,
        }
    }

    #[inline]
    pub fn handle_sent(&mut self, header: &SegmentHeader, payload_length: usize) {
        let end = header.get_end_sequence(payload_length);
        if !std::mem::replace(&mut self.is_known, true) {
            self.send_unacknowledged = header.sequence - MAX_FLIGHT * u32::from(self.is_restored);
            (self.send_next, self.receive_next) = (end, header.acknowledgment);
        }
        if end.is_after(self.send_next) {
            self.send_next = end;
        }
        // A retransmission shows that TCP has rejected an ACK that this window took, such as a forged one.
        if end != header.sequence && header.sequence.is_before(self.send_unacknowledged) {
            self.send_unacknowledged = header.sequence;
        }
        if header.flags.contains(TcpFlags::ACK) {
            self.last_acknowledgment = header.acknowledgment;
            if self.receive_next - header.acknowledgment > MAX_FLIGHT {
                self.receive_next = header.acknowledgment;
            }
        }
    }

    /// Records a [`Match::Current`] segment with an acknowledgment.
    #[inline]
    pub fn handle_received(&mut self, header: &SegmentHeader, payload_length: usize) {
        if !header.acknowledgment.is_after(self.send_next) {
            let acknowledged_count = header.acknowledgment - self.send_unacknowledged;
            self.history_length = self
                .history_length
                .saturating_add(acknowledged_count)
                .min(MAX_FLIGHT);
            self.send_unacknowledged = header.acknowledgment;
        }
        let end = header.get_end_sequence(payload_length);
        if end.is_after(self.receive_next) && end - self.last_acknowledgment <= MAX_FLIGHT {
            self.receive_next = end;
        }
    }
}
