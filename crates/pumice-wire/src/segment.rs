//! The parsed value of a TCP header, without ports and without the session option.

use core::ops::{Add, AddAssign, Sub};

use arrayvec::ArrayVec;

use crate::Instant;

/// The blocks that a header holds. A packet with both the session option and timestamps has room
/// for only the first in TCP's 40 option bytes.
pub const MAX_SACK_BLOCKS: usize = 2;
/// The length of the timestamps option, padding included.
pub const TIMESTAMPS_OPTION_LENGTH: usize = 12;

/// A TCP sequence number. Arithmetic wraps, and comparisons are modulo 2^32 (RFC 9293, 3.4).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct SequenceNumber(pub u32);

impl SequenceNumber {
    /// Whether `self` is less than 2^31 behind `other`.
    #[inline]
    pub const fn is_before(self, other: Self) -> bool {
        (self.0.wrapping_sub(other.0) as i32) < 0
    }

    /// Whether `other` is before `self`.
    #[inline]
    pub const fn is_after(self, other: Self) -> bool {
        other.is_before(self)
    }
}

impl Add<u32> for SequenceNumber {
    type Output = Self;

    #[inline]
    fn add(self, count: u32) -> Self {
        Self(self.0.wrapping_add(count))
    }
}

impl AddAssign<u32> for SequenceNumber {
    #[inline]
    fn add_assign(&mut self, count: u32) {
        *self = *self + count;
    }
}

impl Sub<u32> for SequenceNumber {
    type Output = Self;

    #[inline]
    fn sub(self, count: u32) -> Self {
        Self(self.0.wrapping_sub(count))
    }
}

impl Sub for SequenceNumber {
    /// The distance from `earlier` forward to `self`, modulo 2^32.
    type Output = u32;

    #[inline]
    fn sub(self, earlier: Self) -> u32 {
        self.0.wrapping_sub(earlier.0)
    }
}

bitflags::bitflags! {
    /// The control bits of a TCP header.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub struct TcpFlags: u8 {
        /// No more data from the sender.
        const FIN = 0x01;
        /// Synchronize sequence numbers.
        const SYN = 0x02;
        /// Reset the connection.
        const RST = 0x04;
        /// Push the data to the application.
        const PSH = 0x08;
        /// The acknowledgment field is significant.
        const ACK = 0x10;
        /// The urgent pointer is significant.
        const URG = 0x20;
    }
}

/// One received range of a SACK option (RFC 2018).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SackBlock {
    /// The first sequence number of the range.
    pub start: SequenceNumber,
    /// The sequence number after the last one of the range.
    pub end: SequenceNumber,
}

/// The timestamps option (RFC 7323, 3.2).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Timestamps {
    /// `TSval`: the sender's timestamp.
    pub value: u32,
    /// `TSecr`: a recent `value` of the peer. Significant with [`TcpFlags::ACK`].
    pub echo: u32,
}

/// The option of a sender whose `value` counts the bytes of both directions, not time. The age of an
/// echo then shows whether sequence numbers may have wrapped, at any rate, delay and idle time.
impl Timestamps {
    /// `value` advances once for each 2^24 bytes. That is slower than a millisecond clock up to
    /// 134 Gbit/s, so a later connection starts at a later value.
    const TICK_BYTES_LOG2: u32 = 24;
    /// 2.5 GiB. A current segment's echo lags by at most one window in each direction, which is 2 GiB.
    /// A wrapped number is acceptable only after 4 GiB less one window.
    pub const MAX_ECHO_AGE_TICKS: u8 = 160;

    /// The first `value` of a connection that opens at `now`. Linux takes an echo of 0 for none.
    pub fn compute_initial_value(now: Instant) -> u32 {
        (now.as_millis() as u32).max(1)
    }

    /// Counts the bytes from `previous` forward to `current`, and returns the ticks added to `value`.
    #[inline]
    pub fn count_bytes(&mut self, previous: SequenceNumber, current: SequenceNumber) -> u8 {
        let [previous, current] =
            [previous, current].map(|number| (number.0 >> Self::TICK_BYTES_LOG2) as u8);
        let tick_count = current.wrapping_sub(previous);
        self.value = self.value.wrapping_add(tick_count.into());
        tick_count
    }

    /// Whether the segment that carries `echo` may be from before a wrap.
    #[inline]
    pub fn is_stale_echo(self, echo: u32) -> bool {
        self.value.wrapping_sub(echo) > Self::MAX_ECHO_AGE_TICKS.into()
    }
}

/// The fields of a TCP header that a TCP state machine reads and writes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SegmentHeader {
    /// The sequence number of the SYN or of the first payload byte.
    pub sequence: SequenceNumber,
    /// The next sequence number that the sender expects. Significant with [`TcpFlags::ACK`].
    pub acknowledgment: SequenceNumber,
    /// The control bits.
    pub flags: TcpFlags,
    /// The receive window, before scaling.
    pub window: u16,
    /// The offset from `sequence` of the byte after the urgent data. Zero without [`TcpFlags::URG`].
    pub urgent_pointer: u16,
    /// The timestamps option.
    pub timestamps: Option<Timestamps>,
    /// The MSS option of a SYN: the largest payload beside the session option and no other.
    pub max_segment_size: Option<u16>,
    /// The window scale option of a SYN.
    pub window_scale: Option<u8>,
    /// Whether a SYN has the SACK-permitted option.
    pub sack_permitted: bool,
    /// The blocks of the SACK option of a segment without SYN.
    pub sack_blocks: ArrayVec<SackBlock, MAX_SACK_BLOCKS>,
}

impl SegmentHeader {
    /// The RST that answers this segment if it has no connection (RFC 9293, 3.10.7.1). A segment
    /// without ACK is taken for a SYN whose payload is dropped.
    pub fn build_reset_reply(&self) -> Option<Self> {
        let mut reset = Self {
            flags: TcpFlags::RST,
            ..Self::default()
        };
        if self.flags.contains(TcpFlags::ACK) {
            reset.sequence = self.acknowledgment;
        } else {
            reset.acknowledgment = self.sequence + 1;
            reset.flags |= TcpFlags::ACK;
        }
        (!self.flags.contains(TcpFlags::RST)).then_some(reset)
    }

    /// The sequence number after this segment, counting SYN, `payload_length` bytes and FIN.
    #[inline]
    pub fn get_end_sequence(&self, payload_length: usize) -> SequenceNumber {
        let control_count = (self.flags & (TcpFlags::SYN | TcpFlags::FIN))
            .bits()
            .count_ones();
        self.sequence + (payload_length as u32 + control_count)
    }

    /// The bytes that the timestamps and SACK options take from the MSS, padding included.
    #[inline]
    pub fn get_option_length(&self) -> usize {
        self.timestamps.map_or(0, |_| TIMESTAMPS_OPTION_LENGTH) + self.get_sack_option_length()
    }

    /// The bytes that the SACK option takes from the MSS, padding included.
    #[inline]
    pub fn get_sack_option_length(&self) -> usize {
        match self.sack_blocks.len() {
            0 => 0,
            block_count => 4 + 8 * block_count,
        }
    }
}
