//! The latest sessions that a device has dropped, which tell its own from those of a neighbour.

use std::collections::VecDeque;

use pumice_wire::{EndpointId, Instant, SessionId, Tuple};

/// 8 kB. An older session's denial needs a query.
const MAX_SESSION_COUNT: usize = 1024;
/// More than a device closes between the loss of its network and its next address.
const MAX_CLOSE_COUNT: usize = 64;

/// A flow whose last ACK this device has sent, and that its peer does not confirm.
#[derive(Clone, Copy, Debug)]
pub(crate) struct UnconfirmedClose {
    pub time: Instant,
    pub session_id: SessionId,
    pub peer_id: EndpointId,
    pub tuple: Tuple,
}

#[derive(Debug, Default)]
pub(crate) struct FormerSessions {
    session_ids: VecDeque<SessionId>,
    /// The latest first.
    pub unconfirmed_closes: VecDeque<UnconfirmedClose>,
}

impl FormerSessions {
    pub fn insert(&mut self, session_id: SessionId) {
        self.session_ids.truncate(MAX_SESSION_COUNT - 1);
        self.session_ids.push_front(session_id);
    }

    pub fn contains(&self, session_id: SessionId) -> bool {
        self.session_ids.contains(&session_id)
    }

    pub fn insert_close(&mut self, close: UnconfirmedClose) {
        self.unconfirmed_closes.truncate(MAX_CLOSE_COUNT - 1);
        self.unconfirmed_closes.push_front(close);
    }
}
