//! Choosing and building the next segment.

use pumice_wire::{Instant, MAX_SACK_BLOCKS, SegmentHeader, SequenceNumber, TcpFlags};

use super::{Connection, Flags, NO_DEADLINE};
use crate::reassembly::Reassembly;
use crate::{Config, Segment, State};

impl Connection {
    /// The next segment to transmit. Call it until it returns `None`.
    pub fn poll_segment(&mut self, config: &Config, now: Instant) -> Option<Segment<'_>> {
        let header = if self.flags.contains(Flags::RESET_PENDING) {
            self.take_reset()
        } else if self.state == State::Closed {
            return None;
        } else if self.is_in_handshake() {
            self.take_syn(config, now)?
        } else if let Some((start, length)) = self.select_content(now) {
            return self.build_content_segment(config, now, start, length);
        } else {
            self.start_persist_timer(now);
            self.take_empty_segment(config)?
        };
        Some(Segment {
            header,
            payload: [&[], &[]],
        })
    }

    pub(super) fn is_fin_unsent(&self) -> bool {
        self.flags.contains(Flags::SHUT_DOWN) && !self.flags.contains(Flags::FIN_SENT)
    }

    fn take_reset(&mut self) -> SegmentHeader {
        self.flags.remove(Flags::RESET_PENDING);
        // A peer in `SynSent` accepts a RST only if it acknowledges the SYN.
        let mut flags = TcpFlags::RST;
        flags.set(
            TcpFlags::ACK,
            self.flags.contains(Flags::SYN_RECEIVED | Flags::RESET),
        );
        SegmentHeader {
            sequence: self.reset_sequence,
            acknowledgment: self.receive_next,
            flags,
            ..SegmentHeader::default()
        }
    }

    /// A window probe or a pure ACK, if one is due.
    fn take_empty_segment(&mut self, config: &Config) -> Option<SegmentHeader> {
        let sequence = if self.flags.contains(Flags::PROBE_PENDING) {
            self.flags.remove(Flags::PROBE_PENDING);
            self.send_unacknowledged - 1
        } else if self.flags.contains(Flags::ACK_PENDING) {
            self.send_next
        } else {
            return None;
        };
        let mut header = self.build_header(config, sequence, 0);
        // Linux would take the wait for a round trip, and repair its next losses only after as long.
        (header.timestamps).take_if(|_| self.flags.contains(Flags::ECHO_DELAYED));
        Some(header)
    }

    /// Records the next transmission of data or FIN, and returns its start and sequence length.
    fn select_content(&mut self, now: Instant) -> Option<(SequenceNumber, u32)> {
        let sender = self.sender.as_mut()?;
        sender.pacing_deadline = None;
        let mut repeated = None;
        if self.flags.contains(Flags::PROBE_PENDING) {
            repeated = sender.take_probe(now);
        }
        if let Some(segment) = repeated.or_else(|| sender.take_retransmission(&self.path, now)) {
            return Some((segment.start, segment.length));
        }
        if sender.scoreboard.is_full() || sender.scoreboard.find_first_lost().is_some() {
            return None;
        }
        self.select_new_content(now)
    }

    fn select_new_content(&mut self, now: Instant) -> Option<(SequenceNumber, u32)> {
        if self.flags.contains(Flags::FIN_SENT) {
            return None;
        }
        let max_block_count = self.get_max_sack_block_count();
        let option_length = self.get_reassembly().map_or(0, |reassembly| {
            reassembly.get_max_option_length(max_block_count)
        });
        let sender = self.sender.as_mut()?;
        let outstanding_count = self.send_next - self.send_unacknowledged;
        let unsent_length = sender.bytes.len() as u32 - outstanding_count;
        let usable_window = self.send_window.saturating_sub(outstanding_count);
        let full_length = unsent_length.min(self.path.get_segment_size() - option_length);
        let payload_length = full_length.min(usable_window);
        let has_fin = self.flags.contains(Flags::SHUT_DOWN)
            && payload_length == unsent_length
            && payload_length < usable_window;
        let length = payload_length + u32::from(has_fin);
        // An ACK is on its way and will open the window further (RFC 9293, 3.8.6.2.1).
        let is_silly_window = payload_length < full_length
            && outstanding_count > 0
            && payload_length < self.max_send_window / 2;
        if length == 0 || is_silly_window {
            sender.handle_application_limit();
            return None;
        }
        if !sender.admit_segment(&self.path, now) {
            return None;
        }
        if outstanding_count == 0 {
            self.path.restart_after_idle(now - self.last_send_time);
            // Stops the persist timer.
            self.retransmission_deadline = NO_DEADLINE;
        }
        let start = self.send_next;
        sender.record_original(now, start, length);
        self.send_next += length;
        self.flags.set(Flags::FIN_SENT, has_fin);
        Some((start, length))
    }

    fn build_content_segment(
        &mut self,
        config: &Config,
        now: Instant,
        start: SequenceNumber,
        length: u32,
    ) -> Option<Segment<'_>> {
        self.flags.remove(Flags::PROBE_PENDING);
        self.last_send_time = now;
        if self.retransmission_deadline == NO_DEADLINE {
            self.restart_retransmission_timer(now);
        }
        let has_fin = self.flags.contains(Flags::FIN_SENT) && start + length == self.send_next;
        let payload_length = length - u32::from(has_fin);
        let mut header = self.build_header(config, start, payload_length);
        let bytes = &self.sender.as_ref()?.bytes;
        let (offset, payload_length) = (
            (start - self.send_unacknowledged) as usize,
            payload_length as usize,
        );
        header.flags.set(TcpFlags::FIN, has_fin);
        header.flags.set(
            TcpFlags::PSH,
            payload_length > 0 && offset + payload_length == bytes.len(),
        );
        Some(Segment {
            header,
            payload: bytes.get_slices(offset, payload_length),
        })
    }

    /// A header with the current acknowledgment, window and SACK blocks.
    fn build_header(
        &mut self,
        config: &Config,
        sequence: SequenceNumber,
        payload_length: u32,
    ) -> SegmentHeader {
        let mut header = SegmentHeader {
            sequence,
            acknowledgment: self.receive_next,
            flags: TcpFlags::ACK,
            window: self.advertise_window(config),
            timestamps: self.get_timestamps(),
            ..SegmentHeader::default()
        };
        // A full retransmission has no room for SACK blocks, and a pure ACK follows it.
        let max_option_length = self.path.get_segment_size() - payload_length;
        let max_block_count = self.get_max_sack_block_count();
        let mut needs_another_ack = false;
        if let Some(reassembly) = self.get_reassembly() {
            if reassembly.get_max_option_length(max_block_count) <= max_option_length {
                header.sack_blocks = reassembly.take_sack_blocks();
                header.sack_blocks.truncate(max_block_count);
            }
            needs_another_ack = reassembly.has_unreported_range();
        }
        // The peer may discard a retransmission as old without reading its acknowledgment.
        let is_retransmission = (sequence + payload_length + 1).is_before(self.send_next);
        let is_ack_due =
            self.flags.contains(Flags::ACK_PENDING) || self.ack_deadline != NO_DEADLINE;
        self.flags.set(
            Flags::ACK_PENDING,
            needs_another_ack || (is_retransmission && is_ack_due),
        );
        self.ack_deadline = NO_DEADLINE;
        self.last_acknowledgment = self.receive_next;
        header
    }

    fn get_max_sack_block_count(&self) -> usize {
        MAX_SACK_BLOCKS - usize::from(self.flags.contains(Flags::TIMESTAMPS))
    }

    /// The out-of-order ranges, if there are any and the peer understands SACK.
    fn get_reassembly(&mut self) -> Option<&mut Reassembly> {
        let reassembly = self.receiver.as_mut()?.reassembly.as_deref_mut();
        reassembly.filter(|_| self.flags.contains(Flags::SACK_PERMITTED))
    }
}
