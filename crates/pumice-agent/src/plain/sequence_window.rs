//! Decides whether a plain peer's segment belongs to this connection or to another on its tuple.
//!
//! A gateway answers an unclaimed segment with an RST whose sequence number is that segment's
//! acknowledgment. The peer accepts it only if that is its `RCV.NXT`, which lies between this end's
//! `SND.UNA` and `SND.NXT`. So a connection that denies no number of that range is never reset by mistake.

use std::ops::Range;

use pumice_wire::{SegmentHeader, SegmentSummary, SequenceNumber, TcpFlags};

use super::Direction;

/// An acknowledgment this far behind is still delivered, since paths reorder.
const MAX_REORDERING: u32 = 1 << 16;
/// The bytes in flight in one direction that are allowed for, unless this end has advertised a larger
/// window. Linux's default limit is 6 MiB.
const MAX_FLIGHT: u32 = 1 << 25;
/// A larger shift count is treated as this one (RFC 7323, 2.3).
const MAX_WINDOW_SCALE: u8 = 14;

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
pub(crate) struct SequenceWindow {
    pub send_unacknowledged: SequenceNumber,
    /// The bytes before `send_unacknowledged` that were really sent, up to [`MAX_FLIGHT`].
    history_length: u32,
    pub send_next: SequenceNumber,
    pub last_acknowledgment: SequenceNumber,
    /// Whether `last_acknowledgment` is set. An opener's SYN has none.
    has_acknowledged: bool,
    /// The shift count in this end's SYN or SYN-ACK.
    pub window_scale: u8,
    /// The largest window field that this end has sent after its SYN or SYN-ACK.
    max_window_field: u16,
    /// The end of the highest segment received, which may not be acknowledged yet.
    receive_next: SequenceNumber,
    /// Until the local TCP has sent a segment, only it can judge.
    pub is_known: bool,
    /// The connection's earlier segments passed through another process.
    pub is_restored: bool,
    /// The bytes after `send_next` that such a process may have sent.
    unseen_length: u32,
}

impl SequenceWindow {
    /// Sets the numbers of a restored connection, in place of any that the agent's own segments had.
    /// `in_flight` is the known part of `SND.UNA..SND.NXT`.
    pub fn restore(&mut self, in_flight: Range<SequenceNumber>, receive_next: SequenceNumber) {
        if self.is_restored {
            *self = Self {
                send_unacknowledged: in_flight.start,
                send_next: in_flight.start,
                unseen_length: in_flight.end - in_flight.start,
                last_acknowledgment: receive_next,
                receive_next,
                is_known: true,
                has_acknowledged: true,
                ..*self
            };
        }
    }

    /// The end of all that the connection may have sent.
    #[inline]
    pub fn get_send_limit(&self) -> SequenceNumber {
        self.send_next + self.unseen_length
    }

    /// The end of the highest segment received.
    pub fn get_receive_next(&self) -> SequenceNumber {
        self.receive_next
    }

    /// How far the peer's sequence number may be from `last_acknowledgment`: ahead of it after a lost
    /// segment, or behind it after lost ACKs.
    #[inline]
    fn get_max_peer_flight(&self) -> u32 {
        MAX_FLIGHT.max(u32::from(self.max_window_field) << self.window_scale.min(MAX_WINDOW_SCALE))
    }

    /// The highest sequence and acknowledgment numbers of `direction`.
    #[inline]
    pub fn get_highest_numbers(&self, direction: Direction) -> [SequenceNumber; 2] {
        match direction {
            Direction::Sent => [self.send_next, self.last_acknowledgment],
            Direction::Received => [self.receive_next, self.send_unacknowledged],
        }
    }

    #[inline]
    pub fn classify_segment(&self, segment: &SegmentSummary) -> Match {
        let is_within = |number: u32, first: SequenceNumber, last| {
            SequenceNumber(number) - first <= last - first
        };
        let (oldest, newest) = (self.send_unacknowledged, self.get_send_limit());
        let (expected, max_flight) = (self.last_acknowledgment, self.get_max_peer_flight());
        let is_sequence_near = || {
            is_within(
                segment.sequence,
                expected - max_flight,
                expected + max_flight,
            )
        };
        match segment.acknowledgment {
            _ if !self.is_known && !self.is_restored => Match::Foreign,
            Some(_) if !self.is_known => Match::Current,
            None if !self.is_known => Match::Distant,
            // The peer may have opened another connection on the tuple, so the sequence number must fit too.
            // The summary of an ICMP error has none, and gives 0.
            Some(number) if is_within(number, oldest, newest) => {
                match !self.has_acknowledged || segment.sequence == 0 || is_sequence_near() {
                    true => Match::Current,
                    false => Match::Distant,
                }
            }
            Some(number) if is_within(number, oldest - self.history_length, oldest) => {
                match oldest - SequenceNumber(number) <= MAX_REORDERING && is_sequence_near() {
                    true => Match::Reordered,
                    false => Match::Distant,
                }
            }
            // The restored range may be too narrow, so an exact sequence number also counts.
            Some(number)
                if self.is_restored
                    && is_within(number, oldest - MAX_FLIGHT, newest + MAX_FLIGHT) =>
            {
                match is_within(segment.sequence, expected - 1, self.receive_next) {
                    true => Match::Current,
                    false => Match::Distant,
                }
            }
            None if is_within(segment.sequence, expected, self.receive_next) => Match::Current,
            None if is_within(segment.sequence, expected - 1, expected + max_flight) => {
                Match::Distant
            }
            _ => Match::Foreign,
        }
    }

    #[inline]
    pub fn handle_sent(&mut self, header: &SegmentHeader, payload_length: usize) {
        let end = header.get_end_sequence(payload_length);
        if !std::mem::replace(&mut self.is_known, true) {
            self.send_unacknowledged = header.sequence;
            (self.send_next, self.receive_next) = (end, header.acknowledgment);
        }
        if end.is_after(self.send_next) {
            self.unseen_length = self.unseen_length.saturating_sub(end - self.send_next);
            self.send_next = end;
        }
        // A retransmission shows that TCP has rejected an ACK that this window took, such as a forged one.
        if end != header.sequence && header.sequence.is_before(self.send_unacknowledged) {
            self.send_unacknowledged = header.sequence;
        }
        match header.flags.contains(TcpFlags::SYN) {
            true => self.window_scale = header.window_scale.unwrap_or(0),
            false => self.max_window_field = self.max_window_field.max(header.window),
        }
        if header.flags.contains(TcpFlags::ACK) {
            (self.last_acknowledgment, self.has_acknowledged) = (header.acknowledgment, true);
            if self.receive_next - header.acknowledgment > self.get_max_peer_flight() {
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
        if end.is_after(self.receive_next)
            && end - self.last_acknowledgment <= self.get_max_peer_flight()
        {
            self.receive_next = end;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;

    use pumice_wire::Tuple;

    use super::*;

    const SEND_START: u32 = u32::MAX - 500;
    const RECEIVE_NEXT: u32 = 7000;

    fn restore_window(in_flight_length: u32) -> SequenceWindow {
        let mut window = SequenceWindow {
            is_restored: true,
            ..SequenceWindow::default()
        };
        let start = SequenceNumber(SEND_START);
        window.restore(
            start..start + in_flight_length,
            SequenceNumber(RECEIVE_NEXT),
        );
        window
    }

    /// Classifies a segment that acknowledges `SEND_START + offset`.
    fn classify_acknowledgment(window: &SequenceWindow, offset: i32, sequence: u32) -> Match {
        let address = SocketAddr::from(([192, 0, 2, 1], 80)).into();
        let tuple = Tuple {
            source: address,
            destination: address,
        };
        let header = SegmentHeader {
            sequence: SequenceNumber(sequence),
            acknowledgment: SequenceNumber(SEND_START.wrapping_add_signed(offset)),
            flags: TcpFlags::ACK,
            ..SegmentHeader::default()
        };
        window.classify_segment(&SegmentSummary::new(tuple, &header))
    }

    #[test]
    fn distant_sequence_number_is_claimed_only_before_the_first_acknowledgment() {
        let mut window = SequenceWindow::default();
        for (flags, expected) in [
            (TcpFlags::SYN, Match::Current),
            (TcpFlags::ACK, Match::Distant),
        ] {
            let header = SegmentHeader {
                sequence: SequenceNumber(SEND_START),
                acknowledgment: SequenceNumber(RECEIVE_NEXT),
                flags,
                ..SegmentHeader::default()
            };
            window.handle_sent(&header, 600);
            assert_eq!(classify_acknowledgment(&window, 1, 1 << 31), expected);
            assert_eq!(
                classify_acknowledgment(&window, 1, RECEIVE_NEXT),
                Match::Current
            );
        }
    }

    /// Records a segment that acknowledges `RECEIVE_NEXT`, with the field `window_field`.
    fn send_segment(window: &mut SequenceWindow, flags: TcpFlags, window_field: u16) {
        let header = SegmentHeader {
            sequence: SequenceNumber(SEND_START),
            acknowledgment: SequenceNumber(RECEIVE_NEXT),
            flags,
            window: window_field,
            window_scale: flags.contains(TcpFlags::SYN).then_some(13),
            ..SegmentHeader::default()
        };
        window.handle_sent(&header, 0);
    }

    fn assert_claimed_distance(window: &SequenceWindow, distance: i32) {
        let matches = [-distance - 1, -distance, distance, distance + 1].map(|offset| {
            classify_acknowledgment(window, 0, RECEIVE_NEXT.wrapping_add_signed(offset))
        });
        use Match::{Current, Distant};
        assert_eq!(matches, [Distant, Current, Current, Distant]);
    }

    #[test]
    fn sequence_number_within_the_largest_advertised_window_is_claimed() {
        for flags in [TcpFlags::SYN, TcpFlags::SYN | TcpFlags::ACK] {
            let mut window = SequenceWindow::default();
            send_segment(&mut window, flags, u16::MAX);
            send_segment(&mut window, TcpFlags::ACK, 10);
            assert_claimed_distance(&window, 32 << 20);
            for window_field in [25_600, 0] {
                send_segment(&mut window, TcpFlags::ACK, window_field);
                assert_claimed_distance(&window, 200 << 20);
            }
        }
    }

    #[test]
    fn restored_window_scale_applies_to_the_next_advertised_window() {
        let mut window = restore_window(0);
        window.window_scale = 13;
        send_segment(&mut window, TcpFlags::ACK, 25_600);
        assert_claimed_distance(&window, 200 << 20);
    }

    #[test]
    fn restored_window_claims_only_its_bytes_in_flight() {
        let window = restore_window(1000);
        let matches = [-1, 0, 1000, 1001, 1 << 26]
            .map(|offset| classify_acknowledgment(&window, offset, RECEIVE_NEXT + 5000));
        use Match::{Current, Distant, Foreign};
        assert_eq!(matches, [Distant, Current, Current, Distant, Foreign]);
    }

    #[test]
    fn exact_sequence_number_is_claimed_outside_the_restored_range() {
        let window = restore_window(0);
        for offset in [-100_000, 100_000] {
            assert_eq!(
                classify_acknowledgment(&window, offset, RECEIVE_NEXT),
                Match::Current
            );
        }
    }

    #[test]
    fn first_data_segment_claims_only_its_bytes_and_the_exact_sequence_number() {
        let mut window = SequenceWindow {
            is_restored: true,
            ..SequenceWindow::default()
        };
        let header = SegmentHeader {
            sequence: SequenceNumber(SEND_START),
            acknowledgment: SequenceNumber(RECEIVE_NEXT),
            flags: TcpFlags::ACK,
            ..SegmentHeader::default()
        };
        window.handle_sent(&header, 600);
        let segments = [
            (600, 1 << 20),
            (600, 1 << 30),
            (1 << 20, RECEIVE_NEXT),
            (1 << 20, 1 << 20),
            (1 << 20, 1 << 30),
        ];
        let matches =
            segments.map(|(offset, sequence)| classify_acknowledgment(&window, offset, sequence));
        use Match::{Current, Distant};
        assert_eq!(matches, [Current, Distant, Current, Distant, Distant]);
    }

    #[test]
    fn retransmission_does_not_widen_the_restored_range() {
        let mut window = restore_window(1000);
        let header = SegmentHeader {
            sequence: SequenceNumber(SEND_START),
            ..SegmentHeader::default()
        };
        window.handle_sent(&header, 600);
        let matches = [1000, 1001].map(|offset| classify_acknowledgment(&window, offset, 0));
        assert_eq!(matches, [Match::Current, Match::Distant]);
    }
}
