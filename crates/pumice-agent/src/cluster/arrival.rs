//! What the handlers of received frames take and return.

use pumice_wire::{DatagramHeader, Instant, ParseError};

use super::discovery::GatewayKey;
use super::link::Target;

/// The origin of the datagram that is being handled.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Arrival {
    pub now: Instant,
    /// The worker that sent it.
    pub sender: Target,
    pub key: GatewayKey,
    pub header: DatagramHeader,
}

/// Why a frame was dropped.
#[derive(Clone, Copy, Debug)]
pub(crate) enum DropReason {
    Malformed,
    Unauthenticated,
    Unexpected,
}

impl From<ParseError> for DropReason {
    fn from(_: ParseError) -> Self {
        Self::Malformed
    }
}
