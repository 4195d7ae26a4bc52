//! What a forwarder outside the workers, such as the XDP program, needs of a gateway.

use std::net::SocketAddr;
use std::time::Duration;

use pumice_wire::{Incarnation, Instant, SessionId};

use crate::Session;

/// A second cache, whose hits no worker sees. A worker keeps it a subset of its own cache.
pub trait SessionOffload: Send {
    /// Offers a verified session, when it is cached and whenever the worker has a hit on it.
    fn insert(&mut self, now: Instant, session: &Session);

    /// Withdraws a session that has left the worker's cache.
    fn remove(&mut self, session: &Session);

    /// The time since `session` was last used, or `None` if this cache does not have it.
    fn get_idle_time(&self, now: Instant, session: &Session) -> Option<Duration>;

    /// Passes the sessions whose FIN this cache has forwarded since the last call to `handle_session`.
    fn drain_closing_sessions(&mut self, handle_session: &mut dyn FnMut(SessionId));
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

/// The offload of a worker that has none.
pub(crate) struct NoOffload;

impl SessionOffload for NoOffload {
    fn insert(&mut self, _: Instant, _: &Session) {}

    fn remove(&mut self, _: &Session) {}

    fn drain_closing_sessions(&mut self, _: &mut dyn FnMut(SessionId)) {}

    fn get_idle_time(&self, _: Instant, _: &Session) -> Option<Duration> {
        None
    }
}
