//! The settings that all connections of an endpoint share.

use core::time::Duration;

/// The largest window that RFC 7323 can express. Larger buffer sizes are clamped to it.
const MAX_BUFFER_BYTES: u32 = (u16::MAX as u32) << MAX_WINDOW_SCALE;
pub(crate) const MAX_WINDOW_SCALE: u8 = 14;
/// A smaller MSS is raised to this, which leaves room for payload beside timestamps and a SACK block.
pub(crate) const MIN_SEGMENT_SIZE: u16 = 48;

/// The settings of a connection. Every call on one connection must pass the same values.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Config {
    /// The largest payload of a segment without options. At least 48.
    pub max_segment_size: u16,
    /// The limit on written and unacknowledged bytes. At the limit, `write` returns 0.
    pub send_buffer_bytes: u32,
    /// The limit on received and unread bytes. At the limit, the receive window is zero.
    pub receive_buffer_bytes: u32,
    /// The longest time that an ACK waits for a segment to carry it.
    pub max_ack_delay: Duration,
    /// How long a closed connection keeps its data for a peer whose window is zero.
    pub orphan_timeout: Duration,
    /// The lower bound of the retransmission timeout, from 1 ms to 60 s.
    pub min_retransmission_timeout: Duration,
    /// Whether the timestamps option is negotiated.
    pub use_timestamps: bool,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            max_segment_size: 1200,
            send_buffer_bytes: 4 << 20,
            receive_buffer_bytes: 4 << 20,
            max_ack_delay: Duration::from_millis(20),
            orphan_timeout: Duration::from_secs(120),
            min_retransmission_timeout: Duration::from_millis(200),
            use_timestamps: true,
        }
    }
}

impl Config {
    pub(crate) fn get_segment_size(&self) -> u16 {
        self.max_segment_size.max(MIN_SEGMENT_SIZE)
    }

    pub(crate) fn get_send_limit(&self) -> usize {
        self.send_buffer_bytes.clamp(1, MAX_BUFFER_BYTES) as usize
    }

    pub(crate) fn get_receive_limit(&self) -> u32 {
        self.receive_buffer_bytes.clamp(1, MAX_BUFFER_BYTES)
    }

    /// The smallest shift that fits the receive buffer into the 16-bit window field.
    pub(crate) fn get_window_scale(&self) -> u8 {
        (u32::BITS - (self.get_receive_limit() >> 16).leading_zeros()) as u8
    }
}
