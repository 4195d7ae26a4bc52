//! Wire formats of the Pumice protocol, as specified in `docs/protocol.md`.
#![no_std]

mod segment;
mod time;

pub use segment::{MAX_SACK_BLOCKS, SackBlock, SegmentHeader, SequenceNumber, TcpFlags};
pub use time::Instant;
