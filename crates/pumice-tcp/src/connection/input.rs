//! Segment arrival (RFC 9293, 3.10.7, with the checks of RFC 5961).

use pumice_wire::{Instant, SegmentHeader, TcpFlags};

use super::{Connection, Flags, NO_DEADLINE};
use crate::receive_buffer::ReceiveBuffer;
use crate::{Config, Events, State};

/// A connection answers one invalid empty ACK in each interval, which ends an ACK loop.
const CHALLENGE_INTERVAL_MILLIS: u64 = 100;
/// The old empty ACKs that are answered in each interval. An agent's probes can be old, but so are
/// reordered ACKs, whose answers would multiply on a path that duplicates.
const MAX_OLD_ACK_COUNT: u8 = 4;

impl Connection {
    /// Processes one segment of this connection.
    pub fn handle_segment(
        &mut self,
        config: &Config,
        now: Instant,
        header: &SegmentHeader,
        payload: &[u8],
    ) -> Events {
        self.handle_segment_within(config, now, header, payload, usize::MAX)
    }

    /// Like [`Self::handle_segment`], but the receive buffer does not grow beyond `max_capacity`, a
    /// power of two. Data that does not fit is dropped, and the window closes until the next read.
    pub fn handle_segment_within(
        &mut self,
        config: &Config,
        now: Instant,
        header: &SegmentHeader,
        payload: &[u8],
        max_capacity: usize,
    ) -> Events {
        match self.state {
            State::SynSent => return self.handle_segment_in_syn_sent(config, now, header),
            State::Closed => {
                // This answers the challenge ACK for a RST that overtook data.
                if self.flags.contains(Flags::RESET)
                    && header.flags & (TcpFlags::ACK | TcpFlags::RST) == TcpFlags::ACK
                {
                    self.queue_reset(header.acknowledgment);
                }
                return Events::empty();
            }
            _ => {}
        }
        if header.flags.contains(TcpFlags::RST) {
            return self.handle_reset(header);
        }
        if header.flags.contains(TcpFlags::SYN) {
            if self.state != State::SynReceived {
                self.request_ack();
            } else if header.sequence + 1 == self.receive_next {
                self.update_timestamp_echo(header);
                self.flags.insert(Flags::SYN_PENDING);
            }
            return Events::empty();
        }
        if !header.flags.contains(TcpFlags::ACK) || !self.check_segment(now, header, payload.len())
        {
            return Events::empty();
        }
        self.update_timestamp_echo(header);

        let mut events = Events::empty();
        if self.state == State::SynReceived {
            self.complete_handshake(now);
            // The opener repeats its final ACK until it receives a segment.
            self.schedule_delayed_ack(config, now);
            events |= Events::ESTABLISHED;
        }
        if header.sequence.is_before(self.receive_next) {
            self.request_ack();
        }
        let has_content = !payload.is_empty() || header.flags.contains(TcpFlags::FIN);
        events |= self.handle_acknowledgment(now, header, has_content);
        if self.flags & (Flags::ORPHAN | Flags::FIN_RECEIVED) == Flags::ORPHAN
            && !payload.is_empty()
            && (header.sequence + payload.len() as u32).is_after(self.receive_next)
        {
            self.flags.insert(Flags::INPUT_DISCARDED);
        }
        if has_content && !self.flags.contains(Flags::INPUT_DISCARDED) {
            events |= self.handle_content(config, now, header, payload, max_capacity);
        }
        events | self.advance_closing_state() | self.reset_if_delivered()
    }

    /// Stores more of a segment that caused [`Events::TRUNCATED`]. Call it after each read, until
    /// that event is absent.
    pub fn retry_segment(
        &mut self,
        config: &Config,
        header: &SegmentHeader,
        payload: &[u8],
        max_capacity: usize,
    ) -> Events {
        if self.has_ended() || self.is_orphan() {
            return Events::empty();
        }
        self.flags.insert(Flags::ECHO_DELAYED);
        // The time sets only the deadline of a delayed ACK.
        let events =
            self.handle_content(config, self.last_send_time, header, payload, max_capacity);
        self.request_ack();
        events | self.advance_closing_state()
    }

    /// RFC 5961, 3.2. `TimeWait` ignores resets (RFC 1337).
    fn handle_reset(&mut self, header: &SegmentHeader) -> Events {
        if self.state == State::TimeWait {
            return Events::empty();
        }
        // A peer that has dropped its state takes the number from an ACK, which may predate its FIN.
        let is_at_fin =
            self.flags.contains(Flags::FIN_RECEIVED) && header.sequence + 1 == self.receive_next;
        if header.sequence == self.receive_next || is_at_fin {
            self.close_by_reset();
            return Events::RESET;
        }
        if header.sequence - self.receive_next <= self.get_advertised_window() {
            self.request_ack();
        }
        Events::empty()
    }

    /// Whether the sequence and acknowledgment numbers are acceptable. If not, queues the answer.
    fn check_segment(
        &mut self,
        now: Instant,
        header: &SegmentHeader,
        payload_length: usize,
    ) -> bool {
        if self.state == State::SynReceived && header.acknowledgment != self.send_next {
            self.queue_reset(header.acknowledgment);
            return false;
        }
        let end = header.get_end_sequence(payload_length);
        // The window includes both edges and a probe's sequence number, so that acknowledgments
        // get through when it is zero and when FINs cross.
        let lowest = self.receive_next - 1;
        let span = self.receive_edge - lowest;
        let is_in_window =
            header.sequence - lowest <= span || lowest - header.sequence <= end - header.sequence;
        let oldest_acknowledgment = self.send_unacknowledged - self.max_send_window - 1;
        let is_acknowledgment_valid =
            header.acknowledgment - oldest_acknowledgment <= self.send_next - oldest_acknowledgment;
        if is_in_window && is_acknowledgment_valid && !self.is_stale(header, end != header.sequence)
        {
            return true;
        }
        let is_old = header.sequence.is_before(self.receive_next);
        let interval = (1 + now.as_millis() / CHALLENGE_INTERVAL_MILLIS % 255) as u8;
        if end != header.sequence {
            self.request_ack();
        } else if self.last_challenge_interval != interval {
            (self.last_challenge_interval, self.challenge_count) = (interval, 1);
            self.request_ack();
        } else if is_old && is_acknowledgment_valid && self.challenge_count < MAX_OLD_ACK_COUNT {
            self.challenge_count += 1;
            self.request_ack();
        }
        false
    }

    fn handle_acknowledgment(
        &mut self,
        now: Instant,
        header: &SegmentHeader,
        has_content: bool,
    ) -> Events {
        let acknowledgment = header.acknowledgment;
        if acknowledgment.is_before(self.send_unacknowledged) {
            return Events::empty();
        }
        let acknowledged_count = acknowledgment - self.send_unacknowledged;
        if acknowledged_count > 0 {
            self.end_backoff_after_loss(header);
        }
        self.advance_timestamp(self.send_unacknowledged, acknowledgment);
        self.send_unacknowledged = acknowledgment;
        let previous_window = self.send_window;
        self.update_send_window(header, acknowledged_count > 0);
        let Some(sender) = self
            .sender
            .as_mut()
            .filter(|sender| !sender.scoreboard.is_empty())
        else {
            return Events::empty();
        };

        sender.record_ack_delay(&self.path, now, now - self.last_send_time);
        // This also drops D-SACK blocks below the acknowledgment (RFC 2883).
        let outstanding_count = self.send_next - acknowledgment;
        let sack_blocks = header.sack_blocks.iter().copied().filter(|block| {
            block.start - acknowledgment < block.end - acknowledgment
                && block.end - acknowledgment <= outstanding_count
        });
        let has_progress =
            sender.handle_acknowledgment(&mut self.path, now, acknowledgment, sack_blocks);
        if !has_progress
            && !has_content
            && self.send_window == previous_window
            && !self.flags.contains(Flags::SACK_PERMITTED)
        {
            sender.handle_duplicate_ack(&mut self.path);
        }

        let mut events = Events::empty();
        let byte_count = sender.bytes.len().min(acknowledged_count as usize);
        if byte_count > 0 {
            sender.bytes.remove_front(byte_count);
            sender.last_progress_time = now;
            events.insert(Events::WRITABLE);
        }
        if acknowledged_count > 0 && (byte_count > 0 || self.state == State::FinWait1) {
            events.set(Events::ACKNOWLEDGED, sender.bytes.is_empty());
        }
        if sender.scoreboard.is_empty() {
            self.path.rtt.limit_backoff();
            self.retransmission_deadline = NO_DEADLINE;
            self.flags.remove(Flags::PROBE_PENDING);
            if sender.bytes.is_empty() && !self.is_fin_unsent() {
                self.sender = None;
            }
        } else if has_progress {
            self.path.rtt.limit_backoff();
            self.restart_retransmission_timer(now);
        } else {
            self.resume_after_outage(now);
        }
        events
    }

    /// Between segments with equal numbers the larger window is the newer one, whatever the order
    /// of arrival, because a receiver does not shrink its window.
    fn update_send_window(&mut self, header: &SegmentHeader, has_new_acknowledgment: bool) {
        let window = u32::from(header.window) << self.send_window_scale;
        if has_new_acknowledgment
            || header.sequence.is_after(self.window_update_sequence)
            || window > self.send_window
        {
            self.send_window = window;
            self.max_send_window = self.max_send_window.max(window);
            self.window_update_sequence = header.sequence;
        }
    }

    /// Stores the part of `payload` and the FIN that is new and inside the window.
    fn handle_content(
        &mut self,
        config: &Config,
        now: Instant,
        header: &SegmentHeader,
        payload: &[u8],
        max_capacity: usize,
    ) -> Events {
        let next = self.receive_next;
        let end = header.get_end_sequence(payload.len());
        if self.flags.contains(Flags::FIN_RECEIVED) || !end.is_after(next) {
            self.request_ack();
            return Events::empty();
        }
        let start = if header.sequence.is_before(next) {
            next
        } else {
            header.sequence
        };
        let new_payload = &payload[(start - header.sequence) as usize..];
        let length = new_payload
            .len()
            .min(self.get_storable_length(start, max_capacity));
        let is_truncated = length < new_payload.len();
        let has_fin = header.flags.contains(TcpFlags::FIN) && !is_truncated;

        let capacity = match length {
            0 => 0,
            _ => length
                .next_power_of_two()
                .max(max_capacity.min(1 << self.receive_capacity_hint_log2)),
        };
        let receiver = self
            .receiver
            .get_or_insert_with(|| Box::new(ReceiveBuffer::with_capacity(capacity)));
        let had_gap = receiver.reassembly.is_some();
        let progress = receiver.insert_segment(next, start, &new_payload[..length], has_fin);
        self.release_empty_receiver();
        self.receive_next += progress.byte_count + u32::from(progress.has_fin);
        self.advance_timestamp(next, self.receive_next);
        let kibibyte_count = (next.0 % 1024 + progress.byte_count) / 1024;
        self.received_kibibytes =
            (self.received_kibibytes).saturating_add(kibibyte_count.try_into().unwrap_or(u16::MAX));
        if progress.has_fin {
            self.flags.insert(Flags::FIN_RECEIVED);
            self.receive_edge += 1;
        }

        let is_window_open = self.get_advertised_window() > 0;
        let mut events = Events::empty();
        if is_truncated && start == next && is_window_open && self.get_readable_length() > 0 {
            self.flags.insert(Flags::MEMORY_FULL);
            events |= Events::TRUNCATED;
        }
        let is_second_segment =
            self.receive_next - self.last_acknowledgment > self.path.get_segment_size();
        if is_second_segment || start != next || had_gap || is_truncated || has_fin {
            self.request_ack();
        } else {
            self.schedule_delayed_ack(config, now);
        }
        events.set(Events::READABLE, self.receive_next != next);
        events
    }

    fn advance_closing_state(&mut self) -> Events {
        let is_fin_acknowledged =
            self.flags.contains(Flags::FIN_SENT) && self.send_unacknowledged == self.send_next;
        let is_fin_received = self.flags.contains(Flags::FIN_RECEIVED);
        self.state = match (self.state, is_fin_acknowledged, is_fin_received) {
            (State::Established, _, true) => State::CloseWait,
            (State::FinWait1, true, false) => State::FinWait2,
            (State::FinWait1, false, true) => State::Closing,
            (State::FinWait1 | State::FinWait2 | State::Closing, true, true) => State::TimeWait,
            (State::LastAck, true, _) => State::Closed,
            _ => return Events::empty(),
        };
        if self.has_ended() {
            Events::CLOSED
        } else {
            Events::empty()
        }
    }
}
