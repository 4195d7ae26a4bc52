//! Flow control on the receiving side (RFC 9293, 3.8.6.2.2, and RFC 7323).

use pumice_wire::SequenceNumber;

use super::{Connection, Flags};
use crate::Config;

/// Covers any initial congestion window.
const INITIAL_REACH_BYTES: usize = 64 << 10;

impl Connection {
    /// The bytes that may be stored from `start` on, which is in the window. A gap takes memory
    /// like data, so data may start only as far ahead as slow start could have taken the peer.
    pub(super) fn get_storable_length(&self, start: SequenceNumber, max_capacity: usize) -> usize {
        let gap_length = (start - self.receive_next) as usize;
        let reach = INITIAL_REACH_BYTES + 2 * 1024 * usize::from(self.received_kibibytes);
        if gap_length > reach {
            return 0;
        }
        let capacity = (self.receiver.as_ref()).map_or(0, |receiver| receiver.get_capacity());
        let free_length = capacity
            .max(max_capacity)
            .saturating_sub(self.get_readable_length() + gap_length);
        free_length.min((self.receive_edge - start) as usize)
    }

    /// The bytes that the peer may still send under the windows advertised so far.
    pub(super) fn get_advertised_window(&self) -> u32 {
        self.receive_edge - self.receive_next
    }

    /// Moves the right edge if the step is large enough, and returns the header's window field.
    /// The field rounds down, but data up to an edge that was once advertised is always accepted.
    pub(super) fn advertise_window(&mut self, config: &Config) -> u16 {
        if self.flags.contains(Flags::MEMORY_FULL) {
            return 0;
        }
        let window = self
            .get_larger_window(config)
            .unwrap_or(self.get_advertised_window());
        self.receive_edge = self.receive_next + window;
        (window >> self.receive_window_scale) as u16
    }

    /// Queues an ACK if reading has at least doubled the window that the peer knows.
    pub(super) fn schedule_window_update(&mut self, config: &Config) {
        if self.flags.contains(Flags::MEMORY_FULL) {
            self.flags.remove(Flags::MEMORY_FULL);
            return self.request_ack();
        }
        let advertised = self.get_advertised_window();
        // The unscaled window of a SYN is small without any data, and the first ACK widens it.
        let is_syn_window = self.receive_edge - self.last_acknowledgment == u32::from(u16::MAX)
            && advertised > u32::from(u16::MAX / 2);
        if !is_syn_window
            && !self.flags.contains(Flags::FIN_RECEIVED)
            && self
                .get_larger_window(config)
                .is_some_and(|window| window / 2 >= advertised)
        {
            self.request_ack();
        }
    }

    /// The window that the free space allows, unless the gain is too small to advertise.
    fn get_larger_window(&self, config: &Config) -> Option<u32> {
        let limit = config.get_receive_limit();
        let free_length = limit.saturating_sub(self.get_readable_length() as u32);
        let window = (free_length >> self.receive_window_scale).min(u16::MAX.into())
            << self.receive_window_scale;
        let min_gain = self.path.get_segment_size().min(limit.div_ceil(2));
        (window >= self.get_advertised_window() + min_gain).then_some(window)
    }
}
