//! What the handlers of received frames take and return.

use pumice_wire::{DatagramHeader, Instant, ParseError};

use super::discovery::GatewayKey;
use super::link::Target;
use super::registration::Registration;

/// The origin of the datagram that is being handled.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Arrival {
    pub now: Instant,
    /// The worker that sent it.
    pub sender: Target,
    pub key: GatewayKey,
    pub header: DatagramHeader,
    /// Whether the previous frame was an authenticated [`Frame::FailOpen`](pumice_wire::Frame::FailOpen).
    pub is_failing_open: bool,
}

impl Arrival {
    /// Whether the gateway may have chosen an unhealthy backend on purpose. Otherwise it has not heard of the failure.
    pub fn may_ignore_health(&self, registration: Option<&Registration>) -> bool {
        self.is_failing_open || !registration.is_some_and(|own| own.is_fail_open_marked(self.key))
    }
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
