//! The built-in TCP of Pumice: one connection as a state machine without I/O, clock or randomness.
//!
//! It works on parsed [`SegmentHeader`] values and never sees addresses, ports, checksums or the
//! session option. [`Connection`] documents the calling contract.

mod byte_queue;
mod config;
mod congestion;
mod connection;
mod pacer;
mod path_model;
mod reassembly;
mod receive_buffer;
mod rtt;
mod scoreboard;
mod sender;

use pumice_wire::SegmentHeader;

pub use config::Config;
pub use connection::Connection;

/// The state of a connection (RFC 9293, 3.3.2). Listening is the caller's job.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    /// An active open waits for the SYN-ACK.
    SynSent,
    /// A passive open waits for the acknowledgment of its SYN-ACK.
    SynReceived,
    /// Both directions are open.
    Established,
    /// The local FIN is queued or unacknowledged.
    FinWait1,
    /// The local FIN is acknowledged, and the peer may still send.
    FinWait2,
    /// The peer's FIN has arrived, and the local side may still send.
    CloseWait,
    /// The peer's FIN arrived in `FinWait1`.
    Closing,
    /// The local FIN was queued in `CloseWait` and is unacknowledged.
    LastAck,
    /// Both FINs are done. A repeated FIN is acknowledged until the caller drops the connection.
    TimeWait,
    /// Both FINs are done, or the connection was reset or aborted.
    Closed,
}

bitflags::bitflags! {
    /// What a segment changed for the application.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub struct Events: u8 {
        /// The handshake is complete.
        const ESTABLISHED = 1 << 0;
        /// New data or the end of the stream has arrived.
        const READABLE = 1 << 1;
        /// Space in the send buffer was freed.
        const WRITABLE = 1 << 2;
        /// Every byte written so far is now acknowledged. It repeats for the first FIN.
        const ACKNOWLEDGED = 1 << 3;
        /// Both FINs are done: the state is now `TimeWait` or `Closed`.
        const CLOSED = 1 << 4;
        /// Either end has reset or refused the connection: the state is now `Closed`.
        const RESET = 1 << 5;
        /// The next segment did not fit into `max_capacity`. See [`Connection::retry_segment`].
        const TRUNCATED = 1 << 6;
    }
}

/// A segment to transmit.
#[derive(Clone, Debug)]
pub struct Segment<'a> {
    /// The header fields.
    pub header: SegmentHeader,
    /// The payload is the first slice followed by the second.
    pub payload: [&'a [u8]; 2],
}

impl Segment<'_> {
    /// The length of both payload slices together.
    pub fn get_payload_length(&self) -> usize {
        self.payload[0].len() + self.payload[1].len()
    }
}

/// Why a connection accepts no more data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WriteError {
    /// [`Connection::shutdown`] was called.
    #[error("the connection is shut down for writing")]
    Shutdown,
    /// The peer reset the connection, or [`Connection::abort`] was called.
    #[error("the connection was reset")]
    Reset,
}
