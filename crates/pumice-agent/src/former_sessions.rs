//! The latest sessions that a device has dropped, which tell its own from those of a neighbour.

use std::collections::VecDeque;

use pumice_wire::SessionId;

/// 8 kB. The peer of an older session waits for its `user_timeout`.
const MAX_SESSION_COUNT: usize = 1024;

#[derive(Debug, Default)]
pub(crate) struct FormerSessions(VecDeque<SessionId>);

impl FormerSessions {
    pub fn insert(&mut self, session_id: SessionId) {
        self.0.truncate(MAX_SESSION_COUNT - 1);
        self.0.push_front(session_id);
    }

    pub fn contains(&self, session_id: SessionId) -> bool {
        self.0.contains(&session_id)
    }
}
