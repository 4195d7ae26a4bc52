//! A connection's fields, and the calls of the application.

mod closing;
mod handshake;
mod input;
mod output;
mod receive_window;
mod timers;
mod timestamps;

use pumice_wire::{Instant, SequenceNumber, Timestamps};

use crate::receive_buffer::ReceiveBuffer;
use crate::sender::{Path, Sender};
use crate::{Config, State, WriteError};

/// The value of a timer that is not running.
const NO_DEADLINE: Instant = Instant::MAX;
/// A new receive buffer starts at the size that the last one reached, up to 2^18 bytes.
const MAX_CAPACITY_HINT_LOG2: u32 = 18;

bitflags::bitflags! {
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    struct Flags: u32 {
        /// The next poll yields the SYN or SYN-ACK.
        const SYN_PENDING = 1 << 0;
        /// The next poll yields an ACK.
        const ACK_PENDING = 1 << 1;
        /// The next poll yields a loss probe or, with nothing in flight, a window probe.
        const PROBE_PENDING = 1 << 2;
        /// The next poll yields a RST at `reset_sequence`.
        const RESET_PENDING = 1 << 3;
        const SYN_SENT = 1 << 4;
        /// The handshake gives no RTT sample.
        const SYN_REPEATED = 1 << 5;
        const SYN_RECEIVED = 1 << 6;
        const SACK_PERMITTED = 1 << 7;
        const WINDOW_SCALING = 1 << 8;
        const SHUT_DOWN = 1 << 9;
        const FIN_SENT = 1 << 10;
        const FIN_RECEIVED = 1 << 11;
        /// Reset by the peer or aborted.
        const RESET = 1 << 12;
        /// Data was dropped for lack of memory, so the window is zero until the application reads.
        const MEMORY_FULL = 1 << 13;
        const TIMESTAMPS = 1 << 14;
        /// The application has closed the connection.
        const ORPHAN = 1 << 15;
        /// The orphan has dropped data of the peer, so a RST follows its own data.
        const INPUT_DISCARDED = 1 << 16;
        /// A reset has dropped unacknowledged data.
        const OUTPUT_DISCARDED = 1 << 17;
        /// A segment after the peer's SYN had timestamps. A middlebox may have removed them from this end's.
        const TIMESTAMPS_RECEIVED = 1 << 18;
        /// `TS.Recent` is that of a segment that waited for the application, so pure ACKs do not echo it.
        const ECHO_DELAYED = 1 << 19;
        /// A retransmission timeout preceded the latest advance of `SND.UNA`.
        const ACKNOWLEDGED_AFTER_TIMEOUT = 1 << 20;
    }
}

/// One TCP connection.
///
/// # Calling contract
///
/// - After any call that takes `&mut self`, or a batch of them, call
///   [`poll_segment`](Self::poll_segment) until it returns `None`, and then
///   [`get_deadline`](Self::get_deadline). Fewer polls give fewer and fuller segments.
/// - Call [`handle_timeout`](Self::handle_timeout) at or after the deadline. An early call is harmless.
/// - An open connection never gives up, sends no keepalives and never leaves `TimeWait`. The caller
///   decides when to [`resend`](Self::resend), to [`abort`](Self::abort) and to drop it.
///
/// An idle connection is at most 120 bytes and has no heap allocation and no deadline.
#[derive(Debug)]
pub struct Connection {
    state: State,
    flags: Flags,
    path: Path,

    /// `SND.UNA`.
    send_unacknowledged: SequenceNumber,
    /// `SND.NXT`. Retransmissions do not move it back.
    send_next: SequenceNumber,
    /// `SND.WND`, counted from `send_unacknowledged`.
    send_window: u32,
    /// `MAX.SND.WND` of RFC 5961.
    max_send_window: u32,
    /// `SND.WL1`.
    window_update_sequence: SequenceNumber,
    send_window_scale: u8,
    /// Present while data or a FIN is unsent or unacknowledged.
    sender: Option<Box<Sender>>,
    /// When a SYN, data or a FIN was last transmitted.
    last_send_time: Instant,
    /// The retransmission timer or, with nothing in flight, the persist timer.
    retransmission_deadline: Instant,

    /// `RCV.NXT`.
    receive_next: SequenceNumber,
    /// The highest right edge of the window ever advertised. It is never before `receive_next`.
    receive_edge: SequenceNumber,
    /// The acknowledgment number last sent.
    last_acknowledgment: SequenceNumber,
    receive_window_scale: u8,
    receive_capacity_hint_log2: u8,
    /// The data received in order so far. It saturates.
    received_kibibytes: u16,
    /// Present while there is unread or out-of-order data.
    receiver: Option<Box<ReceiveBuffer>>,
    ack_deadline: Instant,

    reset_sequence: SequenceNumber,
    /// The rate-limit interval, from 1 to 255, in which an invalid empty ACK was last answered.
    last_challenge_interval: u8,
    /// The empty ACKs answered in that interval.
    challenge_count: u8,

    /// The local timestamp and `TS.Recent`.
    timestamps: Timestamps,
    /// How far the local timestamp has advanced. It saturates.
    age_ticks: u8,
}

const _: () = assert!(size_of::<Connection>() <= 120);

impl Connection {
    /// The current state.
    pub fn get_state(&self) -> State {
        self.state
    }

    /// Queues as much of `data` as the send buffer holds, and returns that length: 0 when it is
    /// full. Data written during the handshake is sent after it.
    pub fn write(&mut self, config: &Config, data: &[u8]) -> Result<usize, WriteError> {
        if self.flags.contains(Flags::RESET) {
            return Err(WriteError::Reset);
        }
        if self.flags.contains(Flags::SHUT_DOWN) {
            return Err(WriteError::Shutdown);
        }
        let length = data.len().min(self.get_writable_length(config));
        if length > 0 {
            self.sender
                .get_or_insert_default()
                .bytes
                .append(&data[..length]);
        }
        Ok(length)
    }

    /// Starts to load the state of the unacknowledged data, ahead of a segment or a timeout.
    #[inline]
    pub fn prefetch_sender(&self) {
        if let Some(sender) = &self.sender {
            pumice_memory::prefetch::prefetch_value::<Sender>(sender);
        }
    }

    /// Sets whether the following polls hold back bulk data, because the host's own link has a queue.
    #[inline]
    pub fn set_throttled(&mut self, is_throttled: bool) {
        if let Some(sender) = &mut self.sender {
            sender.is_throttled = is_throttled;
        }
    }

    /// Whether any data or FIN is unsent or unacknowledged.
    #[inline]
    pub fn has_sender(&self) -> bool {
        self.sender.is_some()
    }

    /// Sets the lower bound of the retransmission timeout on a *slow path*, whose queue holds each segment
    /// for seconds. Retransmissions void every round-trip sample there, so the connection cannot measure it.
    /// A `timeout` of zero means another path. Returns whether the path still counts as slow, which a few
    /// timely deliveries refute.
    #[inline]
    pub fn set_slow_path_timeout(&mut self, timeout: core::time::Duration) -> bool {
        (self.sender.as_mut()).is_none_or(|sender| sender.set_slow_path_timeout(timeout))
    }

    /// The free space of the send buffer.
    pub fn get_writable_length(&self, config: &Config) -> usize {
        config
            .get_send_limit()
            .saturating_sub(self.get_unacknowledged_length())
    }

    /// The bytes that are written and not acknowledged, whether sent or not.
    pub fn get_unacknowledged_length(&self) -> usize {
        self.sender.as_ref().map_or(0, |sender| sender.bytes.len())
    }

    /// Whether data or a FIN is unsent or unacknowledged.
    pub fn has_unacknowledged_output(&self) -> bool {
        self.sender.is_some()
    }

    /// The smoothed round-trip time, or `None` before the first sample.
    pub fn get_round_trip_time(&self) -> Option<core::time::Duration> {
        Some(self.path.rtt.get_smoothed()).filter(|rtt| !rtt.is_zero())
    }

    /// The bytes allocated for the send and receive buffers.
    pub fn get_buffer_capacity(&self) -> usize {
        self.get_send_capacity() + self.get_receive_capacity()
    }

    /// The bytes allocated for the send buffer.
    #[inline]
    pub fn get_send_capacity(&self) -> usize {
        (self.sender.as_ref()).map_or(0, |sender| sender.bytes.get_capacity())
    }

    /// The bytes allocated for the receive buffer.
    #[inline]
    pub fn get_receive_capacity(&self) -> usize {
        (self.receiver.as_ref()).map_or(0, |receiver| receiver.get_capacity())
    }

    /// Moves received bytes into `buffer` and returns their count. Data that arrived in order
    /// stays readable after the connection has closed or the peer has reset it.
    pub fn read(&mut self, config: &Config, buffer: &mut [u8]) -> usize {
        let Some(receiver) = &self.receiver else {
            return 0;
        };
        let mut count = 0;
        for slice in receiver.get_readable_slices() {
            let length = slice.len().min(buffer.len() - count);
            buffer[count..count + length].copy_from_slice(&slice[..length]);
            count += length;
        }
        self.consume(config, count);
        count
    }

    /// The first contiguous part of the unread bytes. It is empty only if there are none.
    pub fn peek(&self) -> &[u8] {
        self.receiver
            .as_ref()
            .map_or(&[], |receiver| receiver.get_readable_slices()[0])
    }

    /// The count of unread bytes.
    pub fn get_readable_length(&self) -> usize {
        self.receiver
            .as_ref()
            .map_or(0, |receiver| receiver.get_readable_length() as usize)
    }

    /// Discards the first `count` unread bytes, or all of them if there are fewer.
    pub fn consume(&mut self, config: &Config, count: usize) {
        if let Some(receiver) = &mut self.receiver {
            receiver.consume(count);
            self.release_empty_receiver();
            self.schedule_window_update(config);
        }
    }

    /// Whether the peer's FIN has arrived and every byte before it was read.
    pub fn is_at_end_of_stream(&self) -> bool {
        self.flags.contains(Flags::FIN_RECEIVED) && self.get_readable_length() == 0
    }

    fn is_in_handshake(&self) -> bool {
        matches!(self.state, State::SynSent | State::SynReceived)
    }

    fn release_empty_receiver(&mut self) {
        if let Some(receiver) = self.receiver.take_if(|receiver| receiver.is_empty()) {
            let log2 = receiver.get_peak_length().next_power_of_two().ilog2();
            self.receive_capacity_hint_log2 = log2.min(MAX_CAPACITY_HINT_LOG2) as u8;
        }
    }
}
