//! Opening a connection (RFC 9293, 3.5). The roles are fixed, so there is no simultaneous open.

use pumice_wire::{
    Instant, SegmentHeader, SequenceNumber, TIMESTAMPS_OPTION_LENGTH, TcpFlags, Timestamps,
};

use super::{Connection, Flags, NO_DEADLINE};
use crate::config::{MAX_WINDOW_SCALE, MIN_SEGMENT_SIZE};
use crate::sender::Path;
use crate::{Config, Events, State};

/// The MSS of a peer that sends no MSS option (RFC 9293, 3.7.1).
const DEFAULT_SEGMENT_SIZE: u16 = 536;

impl Connection {
    /// Starts an active open. The first poll yields the SYN.
    pub fn connect(config: &Config, initial_sequence: SequenceNumber) -> Self {
        let mut flags = Flags::SYN_PENDING | Flags::SACK_PERMITTED | Flags::WINDOW_SCALING;
        flags.set(Flags::TIMESTAMPS, config.use_timestamps);
        Self {
            state: State::SynSent,
            flags,
            path: Path::new(config),
            send_unacknowledged: initial_sequence,
            send_next: initial_sequence + 1,
            send_window: 0,
            max_send_window: 0,
            window_update_sequence: SequenceNumber(0),
            send_window_scale: 0,
            sender: None,
            last_send_time: Instant::ZERO,
            retransmission_deadline: NO_DEADLINE,
            receive_next: SequenceNumber(0),
            receive_edge: SequenceNumber(0),
            last_acknowledgment: SequenceNumber(0),
            receive_window_scale: config.get_window_scale(),
            receive_capacity_hint_log2: 0,
            received_kibibytes: 0,
            receiver: None,
            ack_deadline: NO_DEADLINE,
            reset_sequence: SequenceNumber(0),
            last_challenge_interval: 0,
            challenge_count: 0,
            timestamps: Timestamps::default(),
            age_ticks: 0,
        }
    }

    /// Starts a passive open for `syn`, whose payload is ignored. The first poll yields the
    /// SYN-ACK. It is repeated only for a duplicate SYN, so a forged SYN is not amplified.
    pub fn accept(config: &Config, initial_sequence: SequenceNumber, syn: &SegmentHeader) -> Self {
        let mut connection = Self::connect(config, initial_sequence);
        connection.state = State::SynReceived;
        connection.apply_peer_syn(config, syn);
        connection
    }

    /// RFC 9293, 3.10.7.3.
    pub(super) fn handle_segment_in_syn_sent(
        &mut self,
        config: &Config,
        now: Instant,
        header: &SegmentHeader,
    ) -> Events {
        if !header.flags.contains(TcpFlags::ACK) {
            return Events::empty();
        }
        let is_reset = header.flags.contains(TcpFlags::RST);
        if header.acknowledgment != self.send_next {
            if !is_reset {
                self.queue_reset(header.acknowledgment);
            }
            return Events::empty();
        }
        if is_reset {
            self.close_by_reset();
            return Events::RESET;
        }
        if !header.flags.contains(TcpFlags::SYN) {
            return Events::empty();
        }
        // Each copy of the SYN has its own timestamp, so an echo of the latest is a sample that ends the backoff.
        if self.path.rtt.is_backed_off()
            && (header.timestamps.zip(self.get_timestamps()))
                .is_some_and(|(peer, own)| peer.echo == own.value)
        {
            self.flags.remove(Flags::SYN_REPEATED);
        }
        self.apply_peer_syn(config, header);
        self.complete_handshake(now);
        self.flags.insert(Flags::ACK_PENDING);
        Events::ESTABLISHED
    }

    pub(super) fn complete_handshake(&mut self, now: Instant) {
        if self.flags.contains(Flags::SYN_SENT) && !self.flags.contains(Flags::SYN_REPEATED) {
            self.path.rtt.add_sample(now - self.last_send_time);
        }
        self.path.rtt.limit_backoff();
        self.send_unacknowledged = self.send_next;
        self.retransmission_deadline = NO_DEADLINE;
        self.flags.remove(Flags::SYN_PENDING);
        self.state = if self.flags.contains(Flags::SHUT_DOWN) {
            State::FinWait1
        } else {
            State::Established
        };
    }

    /// The SYN or SYN-ACK, if one is due.
    pub(super) fn take_syn(&mut self, config: &Config, now: Instant) -> Option<SegmentHeader> {
        if !self.flags.contains(Flags::SYN_PENDING) {
            return None;
        }
        if self.flags.contains(Flags::SYN_SENT) {
            self.flags.insert(Flags::SYN_REPEATED);
            if self.state == State::SynSent {
                self.timestamps.value = self.timestamps.value.wrapping_add(1).max(1);
            }
        } else {
            self.timestamps.value = Timestamps::compute_initial_value(now);
        }
        self.flags.remove(Flags::SYN_PENDING);
        self.flags.insert(Flags::SYN_SENT);
        self.last_send_time = now;
        let mut flags = TcpFlags::SYN;
        if self.state == State::SynSent {
            self.restart_retransmission_timer(now);
        } else {
            flags |= TcpFlags::ACK;
        }
        Some(SegmentHeader {
            sequence: self.send_unacknowledged,
            acknowledgment: self.receive_next,
            flags,
            window: get_syn_window(config),
            timestamps: self.get_timestamps(),
            max_segment_size: Some(config.get_segment_size()),
            window_scale: self
                .flags
                .contains(Flags::WINDOW_SCALING)
                .then_some(self.receive_window_scale),
            sack_permitted: self.flags.contains(Flags::SACK_PERMITTED),
            ..SegmentHeader::default()
        })
    }

    fn apply_peer_syn(&mut self, config: &Config, syn: &SegmentHeader) {
        let peer_segment_size = syn.max_segment_size.unwrap_or(DEFAULT_SEGMENT_SIZE);
        let mut segment_size = peer_segment_size.clamp(MIN_SEGMENT_SIZE, config.get_segment_size());
        let timestamps = syn.timestamps.filter(|_| config.use_timestamps);
        self.flags.set(Flags::TIMESTAMPS, timestamps.is_some());
        if let Some(timestamps) = timestamps {
            self.timestamps.echo = timestamps.value;
            segment_size -= TIMESTAMPS_OPTION_LENGTH as u16;
        }
        self.path.set_segment_size(segment_size);
        self.flags.insert(Flags::SYN_RECEIVED);
        self.flags.set(Flags::SACK_PERMITTED, syn.sack_permitted);
        self.flags
            .set(Flags::WINDOW_SCALING, syn.window_scale.is_some());
        match syn.window_scale {
            Some(scale) => self.send_window_scale = scale.min(MAX_WINDOW_SCALE),
            None => self.receive_window_scale = 0,
        }
        self.send_window = syn.window.into();
        self.max_send_window = self.send_window;
        self.window_update_sequence = syn.sequence;
        self.receive_next = syn.sequence + 1;
        self.last_acknowledgment = self.receive_next;
        self.receive_edge = self.receive_next + get_syn_window(config).into();
    }
}

/// The window of a SYN is never scaled (RFC 7323, 2.2).
fn get_syn_window(config: &Config) -> u16 {
    u16::try_from(config.get_receive_limit()).unwrap_or(u16::MAX)
}
