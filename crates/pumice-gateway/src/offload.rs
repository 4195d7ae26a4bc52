//! What a forwarder outside the workers, such as the XDP program, needs of a gateway.

use std::net::SocketAddr;

use pumice_wire::{Incarnation, Instant, SessionId, Tuple};

/// The FINs that the forwarder has handled, of which a worker must learn to shorten their timeout.
pub trait FinSource: Send {
    /// The session of each FIN since the last call.
    fn take_sessions(&mut self) -> Vec<SessionId>;
}

/// Refuses outside agents' SYNs for a worker that sheds them, at a fraction of the worker's cost.
pub trait SynRefuser: Send {
    /// Until `end`, only `count` more of those SYNs may reach the worker.
    fn set_limit(&mut self, count: u32, end: Instant);

    /// Takes the underlay source and the tuple of the oldest SYN that has been refused.
    fn take_refusal(&mut self) -> Option<(SocketAddr, Tuple)>;
}

/// Where an inside endpoint's packets may be sent, and until when.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lease {
    /// The only incarnation whose sessions are served.
    pub incarnation: Incarnation,
    /// Its underlay address.
    pub address: SocketAddr,
    /// The first instant at which the lease is not valid.
    pub end: Instant,
}
